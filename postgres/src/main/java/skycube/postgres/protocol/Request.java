package skycube.postgres.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a client. The names are those of PostgreSQL's manual. The empty name stands for the unnamed statement or portal. */
public sealed interface Request {
    /** What a connection may begin with. */
    sealed interface Opening {}

    record TlsRequest() implements Opening {}

    record KerberosRequest() implements Opening {}

    record CancelRequest(long key) implements Opening {}

    record Startup(int minorVersion, Map<String, String> parameters) implements Opening {}

    record Query(String sql) implements Request {}

    /** @param types the oids of the first parameters, where 0 leaves one open */
    record Parse(String statement, String sql, List<Integer> types) implements Request {}

    record Bind(String portal, String statement, Formats formats, List<byte @Nullable []> values, Formats results)
            implements Request {}

    record Describe(boolean isPortal, String name) implements Request {}

    /** @param maxRows 0 for all */
    record Execute(String portal, int maxRows) implements Request {}

    record Close(boolean isPortal, String name) implements Request {}

    record Flush() implements Request {}

    record Sync() implements Request {}

    record Terminate() implements Request {}

    /** A message that was framed well, but whose contents cannot be used. The session can go on. */
    record Unusable(boolean isQuery, PostgresError error) implements Request {}

    /** Which values are binary. No flag means that none is, and a single one holds for all. */
    record Formats(List<Boolean> flags) {
        public static final Formats TEXT = new Formats(List.of());

        public boolean isBinary(int place) {
            return !flags.isEmpty() && flags.get(flags.size() == 1 ? 0 : place);
        }

        public void requireFit(int values) {
            if (flags.size() > 1 && flags.size() != values) {
                throw SqlState.PROTOCOL_VIOLATION.error(
                        "there are " + flags.size() + " formats for " + values + " values");
            }
        }
    }
}
