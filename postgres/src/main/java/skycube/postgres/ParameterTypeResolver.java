package skycube.postgres;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.duckdb.DuckDbSession;
import skycube.postgres.catalog.Relation;
import skycube.postgres.dialect.QueryTranslator;
import skycube.postgres.protocol.Parameter;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.ParameterFiller;
import skycube.postgres.text.Statement;

/**
 * Fills in one statement's parameters. A client may send 0.5 with no type, and mean a text or a number. In quotes, DuckDB would round it to
 * the type of a number beside it. Without them, it would read a text beside it as a number. So DuckDB first binds the statement with a marker
 * in the fraction's place, and the type to which it casts the marker tells which is wanted (journal/decisions/parameters.md). The same goes for a
 * time whose zone must be respelled.
 */
final class ParameterTypeResolver {
    private static final String MARKER = "skycube parameter at ";

    /** In a plan, a cast has its type right after its operand. */
    private static final Pattern CAST =
            Pattern.compile("\"" + MARKER + "(\\d{1,9})\"}},\"return_type\":\\{\"id\":\"([\\w ]+)\"");

    private final Statement statement;
    private final ParameterFiller.Values values;
    private final Set<Integer> placesInDoubt = new LinkedHashSet<>();
    /** A place at which no text can be bound is not among these. */
    private final Map<Integer, PgType> wantedByPlace = new HashMap<>();

    ParameterTypeResolver(Statement statement, ParameterFiller.Values values) {
        this.statement = statement;
        this.values = values;
    }

    /** The statement with every such text in quotes. That is all there is to do unless it then {@link #hasDoubts}. */
    Statement withQuotes() {
        return new ParameterFiller(values, (text, place) -> {
                    placesInDoubt.add(place);
                    return text;
                })
                .apply(statement);
    }

    boolean hasDoubts() {
        return !placesInDoubt.isEmpty();
    }

    Statement resolved(DuckDbSession session, List<Relation> relations) {
        for (Relation table : relations) {
            if (statement.tokens().stream().anyMatch(token -> token.value().equalsIgnoreCase(table.name()))) {
                session.declare(
                        table.schema().equals(Relation.PUBLIC) ? "" : table.schema(), table.name(), table.columns());
            }
        }
        if (!probe(session, relations, placesInDoubt)) {
            // A probe also fails while another place, which needs a text, still has a number. So each finding calls for
            // another round.
            for (int known = -1; known < wantedByPlace.size(); ) {
                known = wantedByPlace.size();
                for (int place : placesInDoubt) {
                    var _ = wantedByPlace.containsKey(place) || probe(session, relations, Set.of(place));
                }
            }
            if (!probe(session, relations, Set.of())) {
                // The probes have failed for another reason than their markers, so they prove nothing. DuckDB may name
                // that reason.
                session.describe(inDuckDb(Set.of(), relations));
                throw SqlState.INDETERMINATE_DATATYPE.error(
                        "the type of a parameter with a fraction or a time zone cannot be told here; cast it, as in $1::numeric");
            }
        }
        return filled(Set.of());
    }

    /** Returns whether the statement can be bound with markers at those places. */
    private boolean probe(DuckDbSession session, List<Relation> relations, Set<Integer> marked) {
        Optional<String> plan = session.plan(inDuckDb(marked, relations));
        if (plan.isPresent()) {
            marked.forEach(place -> wantedByPlace.put(place, PgType.UNKNOWN));
            for (Matcher cast = CAST.matcher(plan.get()); cast.find(); ) {
                wantedByPlace.put(Integer.valueOf(cast.group(1)), PgType.of(cast.group(2)));
            }
        }
        return plan.isPresent();
    }

    private String inDuckDb(Set<Integer> marked, List<Relation> relations) {
        return QueryTranslator.toDuckDb(filled(marked), name -> Relation.columnsOf(name, relations));
    }

    private Statement filled(Set<Integer> marked) {
        return new ParameterFiller(
                        values,
                        (text, place) -> marked.contains(place)
                                ? new Parameter(MARKER + place, PgType.UNKNOWN)
                                : typed(text, place))
                .apply(statement);
    }

    private Parameter typed(Parameter text, int place) {
        if (text.spellsNumber()) {
            return wantedByPlace.getOrDefault(place, PgType.NUMERIC).isNumber() ? text.as(PgType.NUMERIC) : text;
        }
        return text.as(wantedByPlace.getOrDefault(place, PgType.UNKNOWN));
    }
}
