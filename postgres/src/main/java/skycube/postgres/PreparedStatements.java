package skycube.postgres;

import static skycube.postgres.protocol.SqlState.PROGRAM_LIMIT_EXCEEDED;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.postgres.protocol.ArrayParameters;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.ParameterDecoder;
import skycube.postgres.protocol.Request;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.ParameterFiller;
import skycube.postgres.text.Statement;

/** A session's prepared statements, by name. They are kept as text, which takes far less than its tokens. */
final class PreparedStatements {
    private static final int MAX_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 256;

    static final class Prepared {
        private final Request.Parse parse;
        private final int parameters;

        /** The columns that the client was told of. It will read each result by them. */
        @Nullable
        List<Field> described;

        private Prepared(Request.Parse parse) {
            this.parse = parse;
            this.parameters = Math.max(parse.types().size(), statement().parameterCount());
        }

        /** The oid of each parameter's type, or 0 where the client has left it open. */
        List<Integer> types() {
            return IntStream.range(0, parameters).mapToObj(this::type).toList();
        }

        Statement bind(Request.Bind bind) {
            if (bind.values().size() != parameters) {
                throw SqlState.PROTOCOL_VIOLATION.error("the statement has " + parameters
                        + " parameters, and was given " + bind.values().size());
            }
            bind.formats().requireFit(parameters);
            return new ParameterFiller(new Given(bind, types())).apply(statement());
        }

        Statement withExamples() {
            return new ParameterFiller(new Examples(types())).apply(statement());
        }

        private int type(int index) {
            return index < parse.types().size() ? parse.types().get(index) : 0;
        }

        private Statement statement() {
            List<Statement> all = Statement.allIn(parse.sql());
            if (all.size() > 1) {
                throw SqlState.SYNTAX_ERROR.error("a prepared statement cannot hold several; send each by itself");
            }
            return all.isEmpty() ? Statement.EMPTY : all.getFirst();
        }

        private long bytes() {
            return OVERHEAD_BYTES
                    + 2L * (parse.statement().length() + parse.sql().length())
                    + 8L * parse.types().size();
        }
    }

    private record Given(Request.Bind bind, List<Integer> types) implements ParameterFiller.Constants {
        @Override
        public String value(int index) {
            return ParameterDecoder.constant(
                    bind.values().get(index), types.get(index), bind.formats().isBinary(index));
        }

        /** A whole number is written bare, as the sites' dialect has it. */
        @Override
        public String count(int index) {
            return value(index).replaceFirst("^(?:CAST)?\\('(\\d+)'(?: AS \\w+)?\\)$", "$1");
        }

        @Override
        public List<String> elements(int index) {
            return ArrayParameters.constants(
                    bind.values().get(index), bind.formats().isBinary(index));
        }
    }

    private record Examples(List<Integer> types) implements ParameterFiller.Constants {
        @Override
        public String value(int index) {
            return ParameterDecoder.example(types.get(index));
        }

        @Override
        public String count(int index) {
            return "1";
        }

        @Override
        public List<String> elements(int index) {
            return List.of();
        }
    }

    private final Map<String, Prepared> byName = new HashMap<>();
    private long bytes;

    void add(Request.Parse parse) {
        if (parse.statement().isEmpty()) {
            remove("");
        }
        if (byName.containsKey(parse.statement())) {
            throw SqlState.DUPLICATE_PREPARED_STATEMENT.error(
                    "the statement " + parse.statement() + " is prepared already");
        }
        var prepared = new Prepared(parse);
        if (bytes + prepared.bytes() > MAX_BYTES) {
            throw PROGRAM_LIMIT_EXCEEDED.error(
                    "a session's prepared statements may take " + MAX_BYTES + " bytes; close some");
        }
        byName.put(parse.statement(), prepared);
        bytes += prepared.bytes();
    }

    Prepared get(String name) {
        if (byName.get(name) instanceof Prepared prepared) {
            return prepared;
        }
        throw SqlState.INVALID_STATEMENT_NAME.error("there is no prepared statement \"" + name + "\"");
    }

    void remove(String name) {
        bytes -= byName.remove(name) instanceof Prepared removed ? removed.bytes() : 0;
    }

    void clear() {
        byName.clear();
        bytes = 0;
    }
}
