package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Column;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.TypedColumn;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.outer.Lookups;
import skycube.outer.SiteDialectCheck;
import skycube.outer.UnansweredException;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.SiteScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.sql.SqlException;
import skycube.wire.FleetSite;
import skycube.wire.QueryDefinition;

/** Works out the {@link SiteScope} of standing queries, anew when the fleet gains a place or a source is edited. It is safe for any thread, and may wait for a child. */
final class SiteScopes {
    private static final Logger LOG = LoggerFactory.getLogger(SiteScopes.class);
    private static final Pattern LOCATION = Pattern.compile("(?i)\\b(site|region)\\b");
    private static final int MAX_KEPT = 20_000;

    /** @param places their number will do, since a fleet forgets none */
    private record Key(long definition, int places, List<SiteScope> sources) {}

    private record ColumnsOfSource(List<TypedColumn> columns) implements TableCatalog.Entry {
        @Override
        public Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to) {
            return List.<List<?>>of();
        }
    }

    private final StandingAnswerService standing;
    private final Lookups lookups;
    private final DuckDbPool pool;
    private final Cache<Key, SiteScope> known =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_KEPT).build();

    private final Cache<Long, Boolean> wereKnown =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_KEPT).build();

    SiteScopes(StandingAnswerService standing, Lookups lookups, DuckDbPool pool) {
        this.standing = standing;
        this.lookups = lookups;
        this.pool = pool;
    }

    /** Whether a tolerance can go by the sites of the newest answer that was {@linkplain #narrowed narrowed} for that rule. It never waits. */
    boolean areSitesKnown(QueryDefinition rule) {
        return !mayNameOtherSites(rule) || Boolean.TRUE.equals(wereKnown.getIfPresent(rule.id()));
    }

    /** Whether it tests places anywhere but in a WHERE of the sites' dialect, by which the hub itself picks an answer's sites. It never waits. */
    boolean mayNameOtherSites(QueryDefinition query) {
        if (query.hasOuterSql()) {
            return true;
        }
        View view = standing.compile(query).plans().getFirst().view();
        return Stream.of(
                        view.scalars().flatMap(scalar -> scalar.columns().stream()),
                        view.measures().stream().flatMap(total -> total.filter().columns()),
                        view.distributions().stream()
                                .flatMap(values -> values.filter().columns()))
                .flatMap(columns -> columns)
                .anyMatch(Column.Location.class::isInstance);
    }

    /** That answer of the rule, without the sites that cannot be in its rows. */
    Answer narrowed(Answer answer, QueryDefinition rule, Hub hub) throws InterruptedException {
        SiteScope scope = of(rule, hub);
        wereKnown.put(rule.id(), scope.isSureAndAlikeInAllReads());
        Set<SiteLocation> ruledOut = scope.ruledOut();
        return ruledOut.isEmpty()
                ? answer
                : answer.withoutSites(hub.fleet().sites().stream()
                        .filter(site ->
                                ruledOut.contains(site.placeAt(answer.window().start())))
                        .map(FleetSite::name)
                        .collect(Collectors.toSet())::contains);
    }

    /** That of a table with the windows of all those definitions. */
    SiteScope of(List<DefinitionPeriod> periods, Hub hub) throws InterruptedException {
        var scopes = new ArrayList<SiteScope>();
        for (DefinitionPeriod period : periods) {
            scopes.add(of(period.definition(), hub));
        }
        return scopes.stream().distinct().reduce(SiteScope::or).orElse(SiteScope.UNKNOWN);
    }

    /** It is {@link SiteScope#UNKNOWN} while no child is free to tell. */
    SiteScope of(QueryDefinition query, Hub hub) throws InterruptedException {
        CompiledQuery compiled = standing.compile(query);
        List<DerivedCut.Source> sources =
                compiled.derived().map(DerivedCut::sources).orElse(List.of());
        var ofSources = new ArrayList<SiteScope>();
        for (DerivedCut.Source source : sources) {
            ofSources.add(of(hub.histories().of(source.query()).periods(), hub));
        }
        if (ofSources.stream().allMatch(SiteScope.ALL::equals)
                && compiled.plans().stream()
                        .noneMatch(part -> LOCATION.matcher(part.sql()).find())) {
            return SiteScope.ALL;
        }
        Set<SiteLocation> places = hub.fleet().places();
        var key = new Key(query.id(), places.size(), ofSources);
        if (known.getIfPresent(key) instanceof SiteScope scope) {
            return scope;
        }
        var byName = new HashMap<TableName, SiteScope>();
        TableCatalog answers = name -> compiled.placeOfSource(name).map(place -> {
            byName.put(name, ofSources.get(place));
            return new ColumnsOfSource(sources.get(place).columns().stream()
                    .map(column -> new TypedColumn(column.name(), column.type()))
                    .toList());
        });
        try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
            known.put(
                    key,
                    QueryCutter.siteScopeOf(
                            session,
                            OriginalSchema.of(compiled.plans(), hub.schema()),
                            answers.or(compiled.lookupsIn(lookups)),
                            query.sql(),
                            byName,
                            places));
        } catch (SqlException e) {
            LOG.warn(
                    "Which sites can be in the rows of {} cannot be told, so it tolerates none: {}",
                    query.name(),
                    e.getMessage());
            known.put(key, SiteScope.UNKNOWN);
        } catch (DuckDbException | UnansweredException e) {
            LOG.debug("Which sites can be in the rows of {} is worked out later", query.name(), e);
        }
        return Optional.ofNullable(known.getIfPresent(key)).orElse(SiteScope.UNKNOWN);
    }
}
