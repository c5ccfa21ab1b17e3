package skycube.app.site;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import skycube.app.Halt;
import skycube.cube.Demand;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.hub.Demands;
import skycube.site.CatalogKeeper;
import skycube.site.SiteLog;
import skycube.wire.Catalog;
import skycube.wire.Definition;
import skycube.wire.FleetSite;
import skycube.wire.Layout;
import skycube.wire.TopologyRefusedException;

/**
 * The log's catalog, shown only once its SQL is compiled and the cube keeps its views. That happens on a thread of its
 * own, on every node, so thousands of new queries hold up neither the log nor the link, and a new leader has no work
 * left to do.
 */
final class CompiledCatalog implements CatalogKeeper {
    private final SiteLog log;
    private final Schema schema;
    private final Place place;
    private final Consumer<List<Demand>> keepViews;
    private final Map<Definition, Optional<Demand>> demands = new ConcurrentHashMap<>();
    private volatile Catalog shown = Catalog.EMPTY;
    private volatile OptionalLong shownInTerm = OptionalLong.empty();

    CompiledCatalog(SiteLog log, Schema schema, Place place, Consumer<List<Demand>> keepViews) {
        this.log = log;
        this.schema = schema;
        this.place = place;
        this.keepViews = keepViews;
    }

    @Override
    public Catalog catalog() {
        return shown;
    }

    @Override
    public void remember(List<Catalog.Entry> entries) {
        log.remember(entries);
    }

    Optional<Demand> demandOf(Definition definition) {
        return demands.computeIfAbsent(definition, _ -> Demands.of(definition, schema, place));
    }

    /** Held back until all that earlier terms committed is shown: a hub that lost its catalog believes the site's. */
    OptionalLong leadingTerm() {
        OptionalLong term = log.leadingTerm();
        return term.equals(shownInTerm) ? term : OptionalLong.empty();
    }

    /** The site as the fleet has it, or as the file has it until the fleet lists it. */
    FleetSite site(Layout.Site inFile) {
        Catalog committed = log.catalog();
        requireAgreement(committed);
        return committed.fleet().flatMap(fleet -> fleet.site(place.site())).orElseGet(() -> FleetSite.of(inFile));
    }

    /** Stops the node if its topology gives a column another meaning than the cluster does. */
    private void requireAgreement(Catalog committed) {
        committed
                .fleet()
                .flatMap(fleet -> fleet.conflictWith(schema, place))
                .ifPresent(reason -> Halt.because(new TopologyRefusedException(reason)));
    }

    void refresh() {
        OptionalLong term = log.leadingTerm();
        Catalog committed = log.catalog();
        if (committed != shown) {
            requireAgreement(committed);
            List<Definition> live = committed.live();
            keepViews.accept(live.stream()
                    .flatMap(definition -> demandOf(definition).stream())
                    .toList());
            shown = committed;
            demands.keySet().retainAll(new HashSet<>(live));
        }
        shownInTerm = term;
    }
}
