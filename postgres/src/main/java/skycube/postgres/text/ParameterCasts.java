package skycube.postgres.text;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;

/** Reads a parameter's text as the type that it is cast to, as PostgreSQL does. Further casts are translated like any other. */
final class ParameterCasts {
    private ParameterCasts() {}

    /** @param toSql it writes a value that needs no further cast */
    static String sqlOf(Parameter sent, List<String> casts, Function<Parameter, String> toSql) {
        Parameter value = sent;
        int done = 0;
        while (done < casts.size()
                && (done == 0 || !isNoNumber(value, casts.get(done)))
                && reread(value, casts.get(done)).orElse(null) instanceof Parameter next) {
            value = next;
            done++;
        }
        if (done == casts.size() && !value.type().isText()) {
            return toSql.apply(value);
        }
        String sql = value.typedSql();
        for (String type : casts.subList(done, casts.size())) {
            sql = "CAST(" + sql + " AS " + type + ")";
        }
        return sql;
    }

    /** PostgreSQL makes only the first cast at once. A later one may be guarded by a CASE, so its failure is left to DuckDB. */
    private static boolean isNoNumber(Parameter value, String cast) {
        return !value.spellsNumber()
                && PgType.named(cast).filter(PgType::isInteger).isPresent();
    }

    /** The result of a cast that only reads the value's text as another type. */
    private static Optional<Parameter> reread(Parameter value, String cast) {
        PgType from = value.type();
        return PgType.named(cast)
                .filter(to -> from.isText()
                        || from == to
                        || (from.isNumber() && (to == PgType.NUMERIC || to == PgType.FLOAT4 || to.isText())))
                .map(value::as);
    }
}
