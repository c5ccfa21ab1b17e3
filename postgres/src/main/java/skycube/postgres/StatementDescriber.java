package skycube.postgres;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.ParameterFiller;
import skycube.postgres.text.ParameterUse;

/**
 * Finds the columns of a prepared statement, which must then hold for all its runs. Only a statement with values can be described.
 *
 * @param given the values of the next run, if the client has sent them along. Examples stand in for the others, and for nulls
 */
record StatementDescriber(
        StatementRunner runner, PreparedStatements.Prepared prepared, Optional<ParameterFiller.Values> given) {
    /** A text may have to be a number, a unit, a time or a zone. */
    private static final List<String> EXAMPLE_TEXTS = List.of("1", "minute", "2000-01-01", "UTC");

    List<Field> fields() throws InterruptedException {
        for (String text : EXAMPLE_TEXTS) {
            if (unlessRefused(new Examples(this, text, Optional.empty())).orElse(null) instanceof List<Field> fields) {
                return prepared.hasNumericParameter() ? widened(fields, text) : fields;
            }
        }
        return fieldsWith(new Examples(this, EXAMPLE_TEXTS.getFirst(), Optional.empty()));
    }

    /** A numeric parameter may be whole in one run and a fraction in the next. A column whose type follows it gets the type that holds both. */
    private List<Field> widened(List<Field> fields, String text) throws InterruptedException {
        List<Field> whole =
                unlessRefused(new Examples(this, text, Optional.of("1"))).orElse(fields);
        List<Field> fraction =
                unlessRefused(new Examples(this, text, Optional.of("0.5"))).orElse(fields);
        return IntStream.range(0, fields.size())
                .mapToObj(
                        place -> whole.get(place).type() == fraction.get(place).type()
                                ? fields.get(place)
                                : new Field(fields.get(place).name(), PgType.NUMERIC))
                .toList();
    }

    private Optional<List<Field>> unlessRefused(Examples values) throws InterruptedException {
        try {
            return Optional.of(fieldsWith(values));
        } catch (PostgresError e) {
            if (e.state() != SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private List<Field> fieldsWith(Examples values) throws InterruptedException {
        return runner.describe(runner.fill(prepared.statement(), values));
    }

    /** @param numeric if present, it replaces even the given value of each numeric parameter */
    private record Examples(StatementDescriber of, String text, Optional<String> numeric)
            implements ParameterFiller.Values {
        @Override
        public Parameter single(ParameterUse use) {
            PgType sent = PgType.withOid(of.prepared.types().get(use.index())).orElse(PgType.UNKNOWN);
            if (sent == PgType.NUMERIC && numeric.isPresent()) {
                return new Parameter(numeric.get(), sent);
            }
            return of.given
                    .map(values -> values.single(use))
                    .filter(value -> value.text() != null)
                    .orElseGet(() -> example(sent.isText() ? use.castType().orElse(sent) : sent));
        }

        @Override
        public Optional<List<Parameter>> elements(ParameterUse use) {
            return Optional.empty();
        }

        private Parameter example(PgType type) {
            return new Parameter(
                    switch (type) {
                        case UNKNOWN -> null;
                        case NAME, TEXT, BPCHAR, VARCHAR -> text;
                        case DATE, TIMESTAMP, TIMESTAMPTZ -> "2000-01-01";
                        case INTERVAL -> "1 hour";
                        case BOOL, INT2, INT4, INT8, OID, FLOAT4, FLOAT8, NUMERIC, JSON -> "1";
                    },
                    type);
        }
    }
}
