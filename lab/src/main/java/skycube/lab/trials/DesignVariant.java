package skycube.lab.trials;

import java.util.Locale;
import java.util.function.LongSupplier;
import skycube.cube.ViewDemand;
import skycube.wire.LinkCongestionController;
import skycube.wire.LinkControl;

/** What a trial changes of the system as it is built. */
enum DesignVariant {
    BUILT,
    /** Levels a factor of two apart, and a step up after five calm seconds. */
    LADDER,
    /** Twice as many levels, and a step up after two. */
    FINE_LADDER,
    /** Sites send every group of every view, and the hubs have nothing to ask. */
    WHOLE,
    /** The hubs have no link, so each site sends every frame to both. */
    BOTH_HUBS;

    LinkControl control(LongSupplier clockMillis) {
        return switch (this) {
            case LADDER -> new LevelLadderController(2, 5_000, clockMillis);
            case FINE_LADDER -> new LevelLadderController(Math.sqrt(2), 2_000, clockMillis);
            case BUILT, WHOLE, BOTH_HUBS -> new LinkCongestionController();
        };
    }

    ViewDemand demand(ViewDemand usual) {
        return this == WHOLE
                ? new ViewDemand(
                        usual.id(),
                        usual.view(),
                        usual.windows(),
                        usual.until(),
                        usual.refreshMillis(),
                        true,
                        usual.depth(),
                        true)
                : usual;
    }

    String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
