package skycube.postgres.text;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;

/** Gives the casts on a parameter the meaning that they have in PostgreSQL. */
final class ParameterCasts {
    /** DuckDB ignores the length of both. */
    private static final Pattern LIMITED_TEXT =
            Pattern.compile("(?i)(?:varchar|char(?:acter)? varying) \\( (\\d+) \\)");

    private static final Pattern PADDED_TEXT = Pattern.compile("(?i)char(?:acter)?(?: \\( (\\d+) \\))?");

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
            sql = cast(sql, type);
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

    private static String cast(String sql, String name) {
        Matcher limited = LIMITED_TEXT.matcher(name);
        if (limited.matches()) {
            return cut(sql, limited.group(1));
        }
        Matcher padded = PADDED_TEXT.matcher(name);
        if (padded.matches()) {
            // PostgreSQL ignores the spaces at its end.
            return "rtrim(" + cut(sql, Objects.requireNonNullElse(padded.group(1), "1")) + ", ' ')";
        }
        // DuckDB's plain DECIMAL has only three places.
        String type = PgType.named(name)
                .map(named -> named == PgType.NUMERIC ? "DOUBLE" : named.inDuckDb())
                .orElse(name);
        return "CAST(" + sql + " AS " + type + ")";
    }

    private static String cut(String sql, String length) {
        return "left(CAST(" + sql + " AS VARCHAR), " + length + ")";
    }
}
