package skycube.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.postgres.protocol.PgType;

/** The facts behind the catalog, and each of PostgreSQL's tables as a SELECT over those facts. */
final class CatalogTables {
    /** PostgreSQL's {@code information_schema.tables} is {@code information_schema_tables} here, and so on. */
    static final String INFORMATION_SCHEMA = "information_schema";

    /** The kinds of object that Skycube never has. A statement that lists one of them has no rows. */
    static final Set<String> ALWAYS_EMPTY =
            Set.of(("pg_constraint pg_index pg_indexes pg_inherits pg_policy pg_publication pg_publication_rel"
                            + " pg_statistic_ext pg_trigger pg_rewrite pg_enum pg_extension pg_foreign_table pg_proc pg_matviews pg_views pg_depend"
                            + " pg_sequences pg_prepared_statements table_constraints key_column_usage referential_constraints")
                    .split(" "));

    static final Map<String, String> DEFINITIONS = Map.ofEntries(
            Map.entry("pg_settings", "SELECT name, setting FROM _settings"),
            Map.entry("pg_namespace", "SELECT oid, name nspname, 10 nspowner, NULL::TEXT[] nspacl FROM _schemas"),
            Map.entry("pg_roles", """
                    SELECT 10 oid, 'skycube' rolname, false rolsuper, true rolcanlogin, true rolinherit, false rolcreaterole,
                        false rolcreatedb, -1 rolconnlimit, NULL::TIMESTAMP rolvaliduntil, false rolreplication, false rolbypassrls"""),
            Map.entry("pg_auth_members", "SELECT 0 roleid, 0 \"member\" WHERE false"),
            Map.entry("pg_database", """
                    SELECT 1 oid, 'skycube' datname, 10 datdba, 6 "encoding", false datistemplate, true datallowconn, 'C' datcollate,
                      'C' datctype, NULL::TEXT daticulocale, 'c' datlocprovider, NULL::TEXT[] datacl, 0 dattablespace"""),
            Map.entry("pg_type", """
                    SELECT oid, name typname, bytes typlen, 11 typnamespace, 'b' typtype, 0 typbasetype, -1 typtypmod, false typnotnull,
                      0 typarray, 0 typelem, 0 typrelid, 0 typcollation, ',' typdelim, name || 'in' typinput, NULL::TEXT typdefault
                    FROM _types"""),
            Map.entry("pg_class", """
                    SELECT oid, name relname, schema_oid relnamespace, 'r' relkind, 10 relowner, 0 relam, 0 relchecks, false relhasindex,
                      false relhasrules, false relhastriggers, false relhassubclass, false relrowsecurity, false relforcerowsecurity,
                      false relispartition, 0 reltablespace, 0 reloftype, 'p' relpersistence, 'd' relreplident, 0 reltoastrelid,
                      -1 reltuples, NULL::TEXT[] reloptions, NULL::TEXT[] relacl
                    FROM _tables"""),
            Map.entry("pg_attribute", """
                    SELECT table_oid attrelid, name attname, type_oid atttypid, place attnum, -1 atttypmod, -1 attlen, false attnotnull,
                      false attisdropped, false atthasdef, 0 attcollation, '' attidentity, '' attgenerated, 'p' attstorage,
                      '' attcompression, -1 attstattarget
                    FROM _columns"""),
            Map.entry("pg_tables", "SELECT schema_name schemaname, name tablename, 'skycube' tableowner FROM _tables"),
            Map.entry("pg_tablespace", """
                    SELECT 0 oid, 'pg_default' spcname, 10 spcowner, NULL::TEXT[] spcacl, NULL::TEXT[] spcoptions"""),
            Map.entry("pg_am", "SELECT 0 oid, '' amname WHERE false"),
            Map.entry("pg_attrdef", "SELECT 0 adrelid, 0 adnum, '' adbin WHERE false"),
            Map.entry("pg_collation", "SELECT 0 oid, '' collname WHERE false"),
            Map.entry("pg_description", "SELECT 0 objoid, 0 classoid, 0 objsubid, '' description WHERE false"),
            Map.entry("pg_sequence", """
                    SELECT 0 seqrelid, 0 seqstart, 0 seqincrement, 0 seqmin, 0 seqmax, 0 seqcache, false seqcycle WHERE false"""),
            Map.entry(
                    INFORMATION_SCHEMA + "_schemata", "SELECT 'skycube' catalog_name, name schema_name FROM _schemas"),
            Map.entry(INFORMATION_SCHEMA + "_tables", """
                    SELECT 'skycube' table_catalog, schema_name table_schema, name table_name, 'BASE TABLE' table_type FROM _tables"""),
            Map.entry(INFORMATION_SCHEMA + "_columns", """
                    SELECT 'skycube' table_catalog, r.schema_name table_schema, r.name table_name, c.name column_name,
                      c.place ordinal_position, NULL::TEXT column_default, 'YES' is_nullable, t.spelling data_type, t.name udt_name
                    FROM _columns c JOIN _tables r ON r.oid = c.table_oid JOIN _types t ON t.oid = c.type_oid
                    ORDER BY r.oid, c.place"""));

    private static final long CATALOG_OID = 11;
    private static final int FIRST_SCHEMA_OID = 2_200;

    private CatalogTables() {}

    /** A client asks for a table's oid in one statement and by it in the next, so it must not depend on which other tables there are. */
    static long oidOf(String schema, String name) {
        return 16_384
                + Math.floorMod(
                        UUID.nameUUIDFromBytes((schema + "." + name).getBytes(UTF_8))
                                .hashCode(),
                        Integer.MAX_VALUE - 16_384);
    }

    static List<Table> facts(List<Relation> relations, Map<String, String> settings) {
        List<String> schemas = Stream.concat(
                        Stream.of(Relation.PUBLIC), relations.stream().map(Relation::schema))
                .distinct()
                .toList();
        ToLongFunction<String> oidOfSchema = schema -> FIRST_SCHEMA_OID + schemas.indexOf(schema);
        return List.of(
                table(
                        "_settings",
                        "name setting",
                        settings.entrySet().stream().map(one -> List.of(one.getKey(), one.getValue()))),
                table(
                        "_schemas",
                        "#oid name",
                        Stream.concat(
                                Stream.of(List.of(CATALOG_OID, "pg_catalog")),
                                schemas.stream().map(schema -> List.of(oidOfSchema.applyAsLong(schema), schema)))),
                table(
                        "_types",
                        "#oid name spelling #bytes",
                        Stream.of(PgType.values())
                                .map(type -> List.of(
                                        (long) type.oid(), type.name().toLowerCase(Locale.ROOT), type.spelling(), (long)
                                                type.bytes()))),
                table(
                        "_tables",
                        "#oid name #schema_oid schema_name",
                        relations.stream()
                                .map(one -> List.of(
                                        oidOf(one.schema(), one.name()),
                                        one.name(),
                                        oidOfSchema.applyAsLong(one.schema()),
                                        one.schema()))),
                table(
                        "_columns",
                        "#table_oid #place name #type_oid",
                        relations.stream().flatMap(CatalogTables::columnsOf)));
    }

    private static Stream<List<?>> columnsOf(Relation relation) {
        long oid = oidOf(relation.schema(), relation.name());
        List<TypedColumn> columns = relation.columns();
        return IntStream.range(0, columns.size())
                .mapToObj(place -> List.of(oid, place + 1L, columns.get(place).name(), (long)
                        PgType.of(columns.get(place).type()).oid()));
    }

    /** @param columns their names, with a # before those of integers */
    private static Table table(String name, String columns, Stream<? extends List<?>> rows) {
        List<TypedColumn> typed = Stream.of(columns.split(" "))
                .map(column -> new TypedColumn(column.replace("#", ""), column.startsWith("#") ? "INTEGER" : "VARCHAR"))
                .toList();
        return new Table("", name, typed, rows.toList());
    }
}
