package skycube.outer.hub;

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
 * Says whether the windows that have an earlier release's cut can be trusted. They cannot if this release refuses the text, if release 0.2 is
 * known to have misread it (journal/decisions/cuts-of-the-last-release.md), or while {@link OldCutRenewer} cannot replace that cut. Safe for any thread.
 */
final class OldCutCheck {
    private static final Logger LOG = LoggerFactory.getLogger(OldCutCheck.class);

    /** What the two spellings of a cross join differ in. Quoted texts and names match too, so that nothing within them does. */
    private static final Pattern JOIN_SPELLING =
            Pattern.compile("INNER JOIN|ON \\(CAST\\('t' AS BOOLEAN\\)\\)| |(?<quoted>'[^']*'|\"[^\"]*\")");

    private final Supplier<Schema> schema;
    private final Lookups lookups;
    private final DuckDbPool pool;
    /** By the id of each definition whose cut is outdated and cannot be replaced, the reason. */
    private final Map<Long, String> unrenewable = new ConcurrentHashMap<>();

    /** By the id of each definition with an earlier release's cut that has been looked at. */
    private final Map<Long, Optional<String>> refusals = new ConcurrentHashMap<>();

    OldCutCheck(Supplier<Schema> schema, Lookups lookups, DuckDbPool pool) {
        this.schema = schema;
        this.lookups = lookups;
        this.pool = pool;
    }

    /** It needs no child. */
    boolean isKnownToBeSound(QueryDefinition query) {
        if (unrenewable.containsKey(query.id())) {
            return false;
        }
        return !hasCutOfEarlierRelease(query)
                || query.isDerived()
                || Optional.empty()
                        .equals(refusals.computeIfAbsent(
                                query.id(),
                                _ -> SiteDialectCheck.planOf(schema.get(), query.sql())
                                                .isPresent()
                                        ? Optional.empty()
                                        : null));
    }

    /**
     * Says why the query's answers cannot be trusted, and what to do.
     *
     * @throws UnansweredException if no child is free to tell
     */
    Optional<String> refusalOf(QueryDefinition query) throws InterruptedException {
        if (unrenewable.get(query.id()) instanceof String reason) {
            return Optional.of(reason);
        }
        if (!isKnownToBeSound(query) && !refusals.containsKey(query.id())) {
            try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
                Optional<String> refusal = Optional.of(query)
                        .filter(OldCutCheck::isOfRelease02)
                        .flatMap(_ -> misreadForm(session, query))
                        .map(form ->
                                ("the query \"%s\" has %s, which release 0.2 may have misread when it was added. Delete it and add it again;"
                                                + " give it a \"from\" to have its past windows made anew")
                                        .formatted(query.name(), form))
                        .or(() -> refusalOfText(session, query));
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
                return QueryCutter.locationsOf(session, originalSchemaOf(query), lookupsOf(query), query.sql());
            } catch (SqlException | UnsupportedQueryException | DuckDbException | UnansweredException e) {
                LOG.warn("Each row of the rule {} waits for all its sites: {}", query.name(), e.getMessage());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        return stored.locations();
    }

    /** @param reason it is empty once the cut has been replaced after all */
    void setUnrenewable(QueryDefinition query, Optional<String> reason) {
        if (reason.isEmpty()) {
            unrenewable.remove(query.id());
        } else if (unrenewable.put(query.id(), suspended(query, reason.get())) == null) {
            LOG.error("No answers are given, since {}", unrenewable.get(query.id()));
        }
    }

    static boolean hasCutOfEarlierRelease(QueryDefinition query) {
        return query.cut().filter(CutQueryCodec::isOfEarlierRelease).isPresent();
    }

    /** A column that was added since may make the text ambiguous, so it must be refused under each schema that the cluster has had. */
    private Optional<String> refusalOfText(DuckDbSession session, QueryDefinition query) {
        Optional<String> first = Optional.empty();
        for (Schema columns : schema.get().steps().toList().reversed()) {
            try {
                var _ = QueryCutter.standing(session, columns, lookupsOf(query), query.sql(), _ -> true);
                return Optional.empty();
            } catch (SqlException e) {
                first = first.or(
                        () -> Optional.of(suspended(query, "this release refuses its text: " + e.getMessage())));
            }
        }
        return first;
    }

    private static String suspended(QueryDefinition query, String reason) {
        return "an earlier release may have misread the query \"%s\" when it was added, and %s. Replace it, or delete it and add it again"
                .formatted(query.name(), reason);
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
        return QueryCutter.withoutFormulas(session, originalSchemaOf(query), lookupsOf(query), query.sql());
    }

    private Schema originalSchemaOf(QueryDefinition query) {
        return OriginalSchema.of(CompiledQuery.of(schema.get(), query).plans(), schema.get());
    }

    private TableCatalog lookupsOf(QueryDefinition query) {
        return CompiledQuery.of(schema.get(), query).lookupsIn(lookups);
    }
}
