package skycube.postgres.catalog;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skycube.duckdb.Quoting;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;
import skycube.postgres.text.TokenRewriteRule;

/** Writes the catalog's functions and types in DuckDB's SQL. */
final class CatalogSqlTranslator implements TokenRewriteRule {
    /** What a call of each function becomes. A %s stands for its first argument. */
    static final Map<String, String> FUNCTIONS = Map.ofEntries(
            Map.entry("version", "'PostgreSQL 15.0 (Skycube)'"),
            Map.entry("current_database", "'skycube'"),
            Map.entry("current_schema", "'public'"),
            Map.entry("current_schemas", "['pg_catalog', 'public']"),
            Map.entry("current_setting", "(SELECT setting FROM _settings WHERE lower(name) = lower(%s))"),
            Map.entry("format_type", "(SELECT spelling FROM _types _t WHERE _t.oid = %s)"),
            Map.entry("pg_table_is_visible", "(%s IN (SELECT oid FROM _tables WHERE schema_name = 'public'))"),
            Map.entry("pg_type_is_visible", "true"),
            Map.entry("pg_is_in_recovery", "false"),
            Map.entry("pg_backend_pid", "0"),
            Map.entry("pg_advisory_unlock_all", "''"),
            Map.entry("to_regtype", "(SELECT oid FROM _types _t WHERE lower(%s) IN (_t.name, _t.spelling))"),
            Map.entry("pg_get_userbyid", "'skycube'"),
            Map.entry("pg_encoding_to_char", "'UTF8'"),
            Map.entry("pg_get_viewdef", "NULL::TEXT"),
            Map.entry("pg_get_constraintdef", "NULL::TEXT"),
            Map.entry("pg_get_expr", "NULL::TEXT"),
            Map.entry("pg_get_serial_sequence", "NULL::INTEGER"),
            Map.entry("pg_table_size", "NULL::BIGINT"),
            Map.entry("pg_size_pretty", "NULL::TEXT"),
            Map.entry("obj_description", "NULL::TEXT"),
            Map.entry("col_description", "NULL::TEXT"),
            Map.entry("has_database_privilege", "true"),
            Map.entry("json_build_object", "NULL::TEXT"),
            // It keeps a name's quotes, unlike PostgreSQL's, since Grafana compares its parts with quoted names.
            Map.entry("parse_ident", "string_split(%s, '.')"),
            Map.entry("quote_ident", "regexp_replace('\"' || %s || '\"', '^\"([a-z_][a-z0-9_]*)\"$', '\\1')"));

    /** The functions that are called without parentheses. */
    static final Map<String, String> WORDS = Map.of(
            "current_schema",
            "'public'",
            "current_catalog",
            "'skycube'",
            "current_user",
            "'skycube'",
            "session_user",
            "'skycube'");

    /** The types that only say how an oid is shown. */
    private static final Set<String> OID_TYPES = Set.of("regclass", "regtype", "regnamespace", "regproc", "regrole");

    /** Calls within arguments are respelled too, and this bounds that work. */
    private static final int MAX_DEPTH = 8;

    private final int depth;

    CatalogSqlTranslator() {
        this(0);
    }

    private CatalogSqlTranslator(int depth) {
        this.depth = depth;
    }

    /** Leaves out the catalog's name, also from operators and collations. It comes before the other rules. */
    static Optional<Replacement> unqualified(Statement statement, int place) {
        if (statement.has(place, "collate", "pg_catalog", ".")) {
            return Optional.of(new Replacement(place + 4, ""));
        }
        if (statement.has(place, "operator", "(", "pg_catalog", ".")) {
            int end = Math.min(statement.closing(place + 1), statement.tokens().size());
            return Optional.of(new Replacement(
                    end + 1, " " + statement.part(place + 4, end).text() + " "));
        }
        if (statement.has(place, CatalogTables.INFORMATION_SCHEMA, ".")) {
            return Optional.of(new Replacement(
                    place + 3,
                    Quoting.identifier(CatalogTables.INFORMATION_SCHEMA + "_"
                            + statement.at(place + 2).value())));
        }
        return statement.has(place, "pg_catalog", ".") ? Optional.of(new Replacement(place + 2, "")) : Optional.empty();
    }

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        return call(statement, place).or(() -> cast(statement, place)).or(() -> searchPath(statement, place));
    }

    private Optional<Replacement> call(Statement statement, int place) {
        String name = statement.at(place).kind() == Token.Kind.WORD
                ? statement.at(place).value()
                : "";
        if (!statement.has(place + 1, "(") || depth > MAX_DEPTH) {
            return Optional.ofNullable(WORDS.get(name)).map(sql -> new Replacement(place + 1, sql));
        }
        return Optional.ofNullable(FUNCTIONS.get(name)).map(form -> {
            int end = statement.closing(place + 1);
            int comma = place + 2;
            while (comma < end && !statement.has(comma, ",")) {
                comma = statement.has(comma, "(") ? statement.closing(comma) + 1 : comma + 1;
            }
            Statement argument =
                    new CatalogSqlTranslator(depth + 1).apply(statement.part(place + 2, Math.min(comma, end)));
            return new Replacement(end + 1, form.formatted("(" + argument.text() + ")"));
        });
    }

    private static Optional<Replacement> cast(Statement statement, int place) {
        if (statement.at(place).kind() == Token.Kind.STRING && statement.has(place + 1, "::", "regclass")) {
            String name = statement.at(place).value().replace("\"", "");
            int dot = name.indexOf('.');
            long oid = CatalogTables.oidOf(dot < 0 ? Relation.PUBLIC : name.substring(0, dot), name.substring(dot + 1));
            return Optional.of(new Replacement(place + 3, name.matches("\\d+") ? name : Long.toString(oid)));
        }
        String type = statement.has(place, "::") ? statement.at(place + 1).value() : "";
        return OID_TYPES.contains(type) || type.equals("name")
                ? Optional.of(new Replacement(place + 2, ""))
                : Optional.empty();
    }

    /** Grafana lists the schemas of the search path by a subquery that DuckDB cannot run. The path never changes here. */
    private static Optional<Replacement> searchPath(Statement statement, int place) {
        if (!statement.has(place, "in", "(", "select")) {
            return Optional.empty();
        }
        int end = statement.closing(place + 1);
        return statement.part(place, end).tokens().stream()
                        .anyMatch(token -> token.text().equals("'search_path'"))
                ? Optional.of(new Replacement(end + 1, "IN ('public')"))
                : Optional.empty();
    }
}
