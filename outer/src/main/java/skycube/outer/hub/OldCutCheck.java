package skycube.outer.hub;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.outer.Lookups;
import skycube.outer.SiteDialectCheck;
import skycube.outer.UnansweredException;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.FormsMisreadByRelease02;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.RowLocations;
import skycube.outer.cut.TableCatalog;
import skycube.outer.tree.UnsupportedQueryException;
import skycube.sql.Plan;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;

/**
 * A standing query keeps the cut that it was added with, and release 0.2 cut some wrongly. This looks at the queries of earlier releases again
 * (journal/decisions/cuts-of-the-last-release.md). Safe for any thread.
 */
final class OldCutCheck {
    private static final Logger LOG = LoggerFactory.getLogger(OldCutCheck.class);

    /** What the two spellings of a cross join differ in. Quoted texts and names match too, so that nothing within them does. */
    private static final Pattern JOIN_SPELLING =
            Pattern.compile("INNER JOIN|ON \\(CAST\\('t' AS BOOLEAN\\)\\)| |(?<quoted>'[^']*'|\"[^\"]*\")");

    private final Supplier<Schema> schema;
    private final Lookups lookups;
    private final DuckDbPool pool;
    /** By the id of each query of release 0.2 that has been looked at. No more of them are added. */
    private final Map<Long, Optional<String>> refusals = new ConcurrentHashMap<>();

    OldCutCheck(Supplier<Schema> schema, Lookups lookups, DuckDbPool pool) {
        this.schema = schema;
        this.lookups = lookups;
        this.pool = pool;
    }

    /** It needs no child. */
    boolean isKnownToBeSound(QueryDefinition query) {
        return !isOfRelease02(query)
                || Optional.empty()
                        .equals(refusals.computeIfAbsent(
                                query.id(),
                                _ -> SiteDialectCheck.planOf(schema.get(), query.sql())
                                                .isPresent()
                                        ? Optional.empty()
                                        : null));
    }

    /**
     * Says why the query's answers cannot be trusted, and what to do. That is so if it has a form that was misread, and is cut otherwise now.
     *
     * @throws UnansweredException if no child is free to tell
     */
    Optional<String> refusalOf(QueryDefinition query) throws InterruptedException {
        if (!isKnownToBeSound(query) && !refusals.containsKey(query.id())) {
            try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
                Optional<String> refusal = misreadForm(session, query)
                        .map(form ->
                                ("the query \"%s\" has %s, which release 0.2 may have misread when it was added. Delete it and add it again;"
                                                + " give it a \"from\" to have its past windows made anew")
                                        .formatted(query.name(), form));
                refusals.put(query.id(), refusal);
                refusal.ifPresent(reason -> LOG.error("No answers are given and no alerts raised, since {}", reason));
            } catch (DuckDbException e) {
                throw new UnansweredException(UnansweredException.Reason.NOT_YET, e.getMessage() + "; ask again");
            }
        }
        return refusals.getOrDefault(query.id(), Optional.empty());
    }

    /** It is decided afresh for an older cut. Release 0.2 often stored the wrong verdict, and 0.3 knew nothing of extremes. */
    boolean hasUpperLimit(CompiledQuery stored) {
        QueryDefinition query = stored.definition();
        if (query.hasOuterSql() && CutQueryCodec.versionOf(query.cut().orElseThrow()) < CutQueryCodec.VERSION) {
            try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
                CutQuery cut = cutAgain(session, query);
                return cut.hasOuter()
                        ? cut.membership().hasUpperLimit()
                        : Plan.compile(schema.get(), cut.parts().getFirst()).hasUpperLimit();
            } catch (SqlException | DuckDbException | UnansweredException e) {
                LOG.warn("The rule {} is judged as by the release that added it: {}", query.name(), e.getMessage());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        return stored.hasUpperLimit();
    }

    /** No stored cut says it. If no child is free to tell, the rule goes by all its sites. */
    RowLocations locationsOf(CompiledQuery stored) {
        QueryDefinition query = stored.definition();
        if (query.hasOuterSql()
                && stored.plans().stream()
                        .flatMap(plan -> plan.groupBy().stream())
                        .anyMatch(Column.Location.class::isInstance)) {
            try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
                return QueryCutter.locationsOf(session, schema.get(), lookupsOf(query), query.sql());
            } catch (SqlException | UnsupportedQueryException | DuckDbException | UnansweredException e) {
                LOG.warn("Each row of the rule {} waits for all its sites: {}", query.name(), e.getMessage());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        return stored.locations();
    }

    private static boolean isOfRelease02(QueryDefinition query) {
        return query.cut()
                .filter(cut -> CutQueryCodec.versionOf(cut) == CutQueryCodec.VERSION_OF_RELEASE_0_2)
                .isPresent();
    }

    private Optional<String> misreadForm(DuckDbSession session, QueryDefinition query) {
        Set<String> falselyUnique = query.cut().orElseThrow().lookups().stream()
                .flatMap(id -> lookups.upload(id).columnsUniqueOnlyAsText())
                .collect(Collectors.toSet());
        return FormsMisreadByRelease02.find(session, schema.get(), query.sql(), falselyUnique)
                .filter(form -> isCutOtherwise(session, query, form.needsRefusal()))
                .map(FormsMisreadByRelease02.Form::description);
    }

    private boolean isCutOtherwise(DuckDbSession session, QueryDefinition query, boolean needsRefusal) {
        CutQuery stored = CutQueryCodec.load(query.cut().orElseThrow());
        try {
            CutQuery present = cutAgain(session, query);
            return !needsRefusal
                    && !(present.parts().equals(stored.parts())
                            && withCommaJoins(present).equals(withCommaJoins(stored)));
        } catch (SqlException _) {
            return true;
        }
    }

    /** This release spells a cross join as {@code JOIN … ON true}. That means the same as a comma, unless one of these joins follows. */
    private static String withCommaJoins(CutQuery cut) {
        return cut.outer().matches("(?s).* (RIGHT|FULL|NATURAL|POSITIONAL|ASOF) .*")
                ? cut.outer()
                : JOIN_SPELLING
                        .matcher(cut.outer())
                        .replaceAll(match -> match.group().equals("INNER JOIN") ? "," : "${quoted}");
    }

    private CutQuery cutAgain(DuckDbSession session, QueryDefinition query) {
        return QueryCutter.withoutFormulas(session, schema.get(), lookupsOf(query), query.sql());
    }

    private TableCatalog lookupsOf(QueryDefinition query) {
        List<Long> uploads = query.cut().orElseThrow().lookups();
        CutQuery stored = CutQueryCodec.load(query.cut().orElseThrow());
        return name -> Optional.of(stored.tables().indexOf(name))
                .filter(place -> place >= 0)
                .map(uploads::get)
                .map(lookups::upload);
    }
}
