package skycube.postgres.catalog;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.ResultTable;
import skycube.duckdb.TypedColumn;
import skycube.postgres.dialect.QueryTranslator;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;
import skycube.postgres.text.TokenRewriteRule;

/** A statement that asks about the catalog or the session, rather than about records. */
public record CatalogQuery(Statement statement) {
    /** Empty unless it names the catalog, or one of its tables or functions. */
    public static Optional<CatalogQuery> of(Statement statement) {
        return IntStream.range(0, statement.tokens().size()).anyMatch(place -> namesCatalog(statement, place))
                ? Optional.of(new CatalogQuery(statement))
                : Optional.empty();
    }

    /** The columns of a statement that lists a kind of object which never exists here. Such statements use too much of PostgreSQL to be run. */
    public Optional<List<TypedColumn>> columnsIfEmpty() {
        if (IntStream.range(0, statement.tokens().size())
                .noneMatch(place -> isOneOf(CatalogTables.ALWAYS_EMPTY, statement, place))) {
            return Optional.empty();
        }
        return Optional.of(selected().stream()
                .map(item -> new TypedColumn(nameOf(item).orElse("?column?"), "VARCHAR"))
                .toList());
    }

    /** The columns of its result. One that is a respelled call is named for its function, as in PostgreSQL. */
    public List<TypedColumn> columnsOf(ResultTable result) {
        List<Statement> items = selected();
        var columns = new ArrayList<>(result.columns());
        for (int place = 0; items.size() == columns.size() && place < columns.size(); place++) {
            TypedColumn column = columns.get(place);
            if (!column.name().matches("\\w+")) {
                columns.set(place, new TypedColumn(nameOf(items.get(place)).orElse(column.name()), column.type()));
            }
        }
        return columns;
    }

    public ResultTable run(DuckDbSession session, Supplier<List<Relation>> relations, Map<String, String> settings) {
        TokenRewriteRule unqualified = CatalogSqlTranslator::unqualified;
        String plain = unqualified.apply(statement).text();
        String sql = Statement.allIn(plain).stream()
                .flatMap(one -> Statement.allIn(QueryTranslator.aboutCatalogToDuckDb(one)).stream())
                .map(one -> new CatalogSqlTranslator().apply(one).text())
                .collect(joining(";"));
        String tables = CatalogTables.DEFINITIONS.entrySet().stream()
                .filter(table -> plain.toLowerCase(Locale.ROOT).contains(table.getKey()))
                .map(table -> table.getKey() + " AS (" + table.getValue() + ")")
                .collect(joining(", "));
        String whole = (tables.isEmpty() ? "" : "WITH " + tables + " ") + "FROM (" + sql + ")";
        boolean readsRelations = Stream.of("_schemas", "_tables", "_columns").anyMatch(whole::contains);
        CatalogTables.facts(readsRelations ? relations.get() : List.of(), settings).stream()
                .filter(fact -> whole.contains(fact.name()))
                .forEach(session::load);
        try {
            return session.query(whole);
        } catch (DuckDbException e) {
            throw String.valueOf(e.getMessage()).matches("the table .* does not exist")
                    ? SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION.error(
                            e.getMessage() + " in the catalog. A statement that names the catalog, or a function"
                                    + " such as current_user or pg_size_pretty, cannot read records, lookups or answers")
                    : e;
        }
    }

    /** The values of the outermost SELECT. */
    private List<Statement> selected() {
        var items = new ArrayList<Statement>();
        int size = statement.tokens().size();
        int start = 0;
        for (int place = 0; place < size && !statement.has(place, "from"); ) {
            start = statement.has(place, "select") || statement.has(place, ",") ? place + 1 : start;
            place = Math.min(size, (statement.has(place, "(") ? statement.closing(place) : place) + 1);
            if (place == size || statement.has(place, ",") || statement.has(place, "from")) {
                items.add(statement.part(start, place));
            }
        }
        return items;
    }

    /** Its last name outside parentheses, which is its alias, its column or its function. */
    private static Optional<String> nameOf(Statement item) {
        Optional<String> name = Optional.empty();
        for (int place = 0;
                place < item.tokens().size();
                place = (item.has(place, "(") ? item.closing(place) : place) + 1) {
            name = item.at(place).isName() ? Optional.of(item.at(place).value()) : name;
        }
        return name;
    }

    private static boolean namesCatalog(Statement statement, int place) {
        Token token = statement.at(place);
        boolean isCall = statement.has(place + 1, "(");
        return (statement.has(place, "pg_catalog", ".") && !statement.qualifiesTypeAt(place))
                || statement.has(place, CatalogTables.INFORMATION_SCHEMA, ".")
                || isOneOf(
                        isCall ? CatalogSqlTranslator.FUNCTIONS.keySet() : CatalogSqlTranslator.WORDS.keySet(),
                        statement,
                        place)
                || (token.value().startsWith("pg_")
                        && (isOneOf(CatalogTables.DEFINITIONS.keySet(), statement, place)
                                || isOneOf(CatalogTables.ALWAYS_EMPTY, statement, place)));
    }

    private static boolean isOneOf(Set<String> names, Statement statement, int place) {
        return statement.at(place).kind() == Token.Kind.WORD
                && names.contains(statement.at(place).value());
    }
}
