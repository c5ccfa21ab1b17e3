package skycube.app.site;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.Halt;
import skycube.cube.SiteLocation;
import skycube.cube.ViewDemand;
import skycube.hub.SiteDemands;
import skycube.site.CatalogAndVoteLog;
import skycube.site.SiteSchema;
import skycube.site.log.ReplicatedLog;
import skycube.sql.Plan;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.SignedEntry;
import skycube.wire.TopologyRefusedException;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/**
 * Publishes the log's catalog only once its SQL is compiled and the cube keeps its views. Every node does that on a
 * separate thread, so thousands of new queries hold up neither the log nor the link, and a new leader has no work left
 * to do.
 */
final class CompiledCatalog implements CatalogAndVoteLog {
    private static final Logger LOG = LoggerFactory.getLogger(CompiledCatalog.class);

    /**
     * Each change makes the cube and the uplink go through all their views. So a pause follows it, whose changes are
     * taken together.
     */
    private static final long REST_FACTOR = 20;

    private static final long LONGEST_REST_NANOS = 500_000_000;

    /** They are replaced together, so that a reader of the demands then finds their columns in the catalog. */
    private record Shown(Catalog catalog, AddedFieldStartTimes keptFrom, List<ViewDemand> demands) {}

    private final ReplicatedLog log;
    private final FoundingSchemaState confirmed;
    private final SiteLocation place;
    private final Consumer<List<ViewDemand>> keepViews;
    private final SiteDemands compiler;
    private long restsUntilNanos = System.nanoTime();
    private Catalog compiling = Catalog.EMPTY;
    private volatile Shown shown = new Shown(Catalog.EMPTY, AddedFieldStartTimes.NONE, List.of());
    private volatile OptionalLong shownInTerm = OptionalLong.empty();

    CompiledCatalog(
            ReplicatedLog log,
            FoundingSchemaState confirmed,
            SiteLocation place,
            Consumer<List<ViewDemand>> keepViews) {
        this.log = log;

        this.confirmed = confirmed;
        this.place = place;
        this.keepViews = keepViews;
        var schema = new SiteSchema(confirmed.schema(), () -> compiling);
        compiler = new SiteDemands(sql -> Plan.compileStored(schema.get(), sql), place.site());
    }

    @Override
    public Catalog catalog() {
        return shown.catalog();
    }

    @Override
    public AddedFieldStartTimes keptFrom() {
        return shown.keptFrom();
    }

    @Override
    public long latenessMillis() {
        return log.settings().latenessMillis();
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        log.remember(entries);
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        return log.vote(request);
    }

    @Override
    public SealDigest newestMark() {
        return log.newestMark();
    }

    @Override
    public void forget(List<Long> digests) {
        log.forget(digests);
    }

    List<ViewDemand> demands() {
        return shown.demands();
    }

    /** Held back until all that earlier terms committed is shown: a hub that lost its catalog believes the site's. */
    OptionalLong leadingTerm() {
        OptionalLong term = log.leadingTerm();
        return term.equals(shownInTerm) ? term : OptionalLong.empty();
    }

    /** The site as the fleet has it, or as the file has it until the fleet lists it. */
    FleetSite site(ClusterLayout.Site inFile) {
        Catalog committed = log.catalog();
        requireAgreement(committed);
        return committed.fleet().flatMap(fleet -> fleet.site(place.site())).orElseGet(() -> FleetSite.of(inFile));
    }

    /** Stops the node if its topology may give a column another meaning than the cluster does. */
    private void requireAgreement(Catalog committed) {
        if (!confirmed.isConfirmed() && committed.fleet().orElse(null) instanceof Fleet fleet) {
            fleet.conflictWith(confirmed.schema())
                    .ifPresentOrElse(reason -> Halt.because(new TopologyRefusedException(reason)), confirmed::confirm);
        }
    }

    private Optional<String> regionIn(Catalog catalog) {
        return catalog.fleet()
                .flatMap(fleet -> fleet.site(place.site()))
                .map(site -> site.place().region());
    }

    private void warnOfOtherRegion(String region) {
        LOG.warn(
                "This node's topology puts the site in {}, but it goes by the fleet, which has it in {}. To change a"
                        + " region, restart a hub with the edited topology",
                place.region(),
                region);
    }

    /** Whether {@link #refresh} has left work for later. */
    boolean isBehind() {
        return log.catalog() != shown.catalog();
    }

    void refresh() {
        OptionalLong term = log.leadingTerm();
        Catalog committed = log.catalog();
        if (committed != shown.catalog()) {
            if (System.nanoTime() - restsUntilNanos < 0) {
                return;
            }
            long began = System.nanoTime();
            requireAgreement(committed);
            compiling = committed;
            List<ViewDemand> next = compiler.of(committed);
            keepViews.accept(next);
            regionIn(committed)
                    .filter(region ->
                            !region.equals(regionIn(shown.catalog()).orElse("")) && !region.equals(place.region()))
                    .ifPresent(this::warnOfOtherRegion);
            shown = new Shown(committed, log.hubCheckResults().keptFrom(), next);
            restsUntilNanos =
                    System.nanoTime() + Math.min(REST_FACTOR * (System.nanoTime() - began), LONGEST_REST_NANOS);
        }
        shownInTerm = term;
    }
}
