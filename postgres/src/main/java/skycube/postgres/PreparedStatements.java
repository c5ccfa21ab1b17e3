package skycube.postgres;

import static skycube.postgres.protocol.SqlState.PROGRAM_LIMIT_EXCEEDED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.postgres.protocol.ArrayParameters;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.ParameterDecoder;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.Request;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.ParameterFiller;
import skycube.postgres.text.ParameterUse;
import skycube.postgres.text.Statement;

/** A session's prepared statements, by name. They are kept as text, which takes far less than its tokens. */
final class PreparedStatements {
    private static final int MAX_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 256;

    static final class Prepared {
        private final Request.Parse parse;
        private final List<Integer> types;

        /** The columns that the client was told of. It will read each result by them. */
        @Nullable
        List<Field> described;

        /** The columns of the last portal that was described. pgJDBC asks once, and reads all later results by them. */
        @Nullable
        List<Field> lastShown;

        private Prepared(Request.Parse parse) {
            this.parse = parse;
            this.types = typesOf(statement());
        }

        String sql() {
            return parse.sql();
        }

        /** The oid of each parameter's type, or 0 where it is open. */
        List<Integer> types() {
            return types;
        }

        boolean hasNumericParameter() {
            return types.contains(PgType.NUMERIC.oid());
        }

        /** Whether those values may give a column another type than later ones will. A text that is null gets the type of an integer. */
        boolean mayMislead(Request.Bind bind) {
            return hasNumericParameter()
                    || IntStream.range(0, types.size())
                            .anyMatch(index ->
                                    bind.values().get(index) == null && types.get(index) == PgType.VARCHAR.oid());
        }

        ParameterFiller.Values valuesOf(Request.Bind bind) {
            if (bind.values().size() != types.size()) {
                throw SqlState.PROTOCOL_VIOLATION.error("the statement has " + types.size()
                        + " parameters, and was given " + bind.values().size());
            }
            bind.formats().requireFit(types.size());
            return new Given(bind, types);
        }

        /** As in PostgreSQL, a cast at a parameter's first use gives it the type that the client has left open. */
        private List<Integer> typesOf(Statement statement) {
            var oids = new ArrayList<>(parse.types());
            oids.addAll(Collections.nCopies(Math.max(0, statement.parameterCount() - oids.size()), 0));
            var seen = new HashSet<Integer>();
            for (int place = 0; place < statement.tokens().size(); place++) {
                ParameterUse.at(statement, place)
                        .filter(use -> seen.add(use.index()) && oids.get(use.index()) == 0 && !use.isCastToArray())
                        .ifPresent(use -> oids.set(
                                use.index(), use.castType().map(PgType::oid).orElse(0)));
            }
            return List.copyOf(oids);
        }

        Statement statement() {
            List<Statement> all = Statement.allIn(parse.sql());
            if (all.size() > 1) {
                throw SqlState.SYNTAX_ERROR.error("a prepared statement cannot hold several; send each by itself");
            }
            return all.isEmpty() ? Statement.EMPTY : all.getFirst();
        }

        private long bytes() {
            return OVERHEAD_BYTES
                    + 2L * (parse.statement().length() + parse.sql().length())
                    + 8L * types.size();
        }
    }

    private record Given(Request.Bind bind, List<Integer> types) implements ParameterFiller.Values {
        @Override
        public Parameter single(ParameterUse use) {
            int index = use.index();
            return ParameterDecoder.decode(
                    bind.values().get(index), types.get(index), bind.formats().isBinary(index));
        }

        @Override
        public Optional<List<Parameter>> elements(ParameterUse use) {
            int index = use.index();
            return ArrayParameters.elements(
                    bind.values().get(index), types.get(index), bind.formats().isBinary(index));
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
