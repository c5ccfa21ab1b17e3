package skycube.app.site;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ViewDemand;

/** Decides when a node runs a {@link ReportWarmUp}: while it has queries to report, and no records yet. One thread polls it. */
final class WarmUpScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpScheduler.class);

    private final BooleanSupplier isIdle;
    private final Supplier<List<ViewDemand>> demands;
    private final Consumer<List<ViewDemand>> rehearsal;
    private int countAtLastPoll;
    private int countRehearsed;

    /** @param demands empty while another node leads */
    WarmUpScheduler(BooleanSupplier isIdle, Supplier<List<ViewDemand>> demands, Consumer<List<ViewDemand>> rehearsal) {
        this.isIdle = isIdle;
        this.demands = demands;
        this.rehearsal = rehearsal;
    }

    /** It waits until no more queries are arriving. Later ones use other code, so it runs again when there are many more. */
    void poll() {
        List<ViewDemand> present = demands.get();
        boolean isSettled = present.size() == countAtLastPoll;
        countAtLastPoll = present.size();
        if (isSettled && present.size() > 2 * countRehearsed && isIdle.getAsBoolean()) {
            countRehearsed = present.size();
            try {
                rehearsal.accept(present);
            } catch (RuntimeException e) {
                LOG.warn("A rehearsal on made-up records failed. The first real ones may be reported slowly.", e);
            }
        }
    }
}
