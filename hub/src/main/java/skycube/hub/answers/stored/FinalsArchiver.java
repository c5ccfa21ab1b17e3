package skycube.hub.answers.stored;

import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import skycube.cube.Span;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.sql.Plan;

/**
 * Decides when finals move into {@link Archive}s: shortly after each period, for every hour that has gained finals in it. An earlier release's
 * hours count as such, so they are migrated the same way, newest first. One worker does it, an archive at a time. Only the hub's thread calls it.
 */
public final class FinalsArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(FinalsArchiver.class);

    /** It waits for that share of a period, in which the period's last windows become final. */
    private static final int GRACE_DIVISOR = 30;

    /** More hours than this in a row are worth a line in the log: they follow an upgrade or an outage. */
    private static final int USUAL_HOURS = 6;

    private final Store store;
    private final FinalAnswerStore finals;
    private final WorkerPool workers;
    private final HubCapacity capacity;
    private final Supplier<List<Plan>> plans;
    private final NavigableMap<Long, Long> dueByHour = new TreeMap<>();
    private boolean hasPolled;
    private boolean isBusy;
    private int hoursInARow;
    private long time;

    /** @param plans those of the standing queries. Other finals stay as they are */
    public FinalsArchiver(
            Store store,
            FinalAnswerStore finals,
            WorkerPool workers,
            HubCapacity capacity,
            Supplier<List<Plan>> plans) {
        this.store = store;
        this.finals = finals;
        this.workers = workers;
        this.capacity = capacity;
        this.plans = plans;
    }

    public void poll(long newTime) {
        if (!finals.writesArchives()) {
            return;
        }
        time = newTime;
        long period = capacity.archiveEveryMillis();
        for (long hour : finals.expiry().unarchivedHours()) {
            long writtenAt = hasPolled ? time : Math.min(time, hour * FinalAnswerStore.HOUR_MILLIS);
            dueByHour.merge(hour, (Math.floorDiv(writtenAt, period) + 1) * period + period / GRACE_DIVISOR, Math::min);
        }
        hasPolled = true;
        beginNext();
    }

    private void beginNext() {
        if (!isBusy) {
            dueByHour.descendingKeySet().stream()
                    .filter(hour -> dueByHour.getOrDefault(hour, time) <= time)
                    .findFirst()
                    .ifPresent(this::begin);
        }
    }

    private void begin(long hour) {
        isBusy = true;
        finals.expiry().beginArchiving(hour);
        var pass = new Pass(hour, plans.get().iterator());
        workers.inSteps(pass::step, () -> false, this::end, (failure, _) -> {
            LOG.error("Some finals could not be archived. They stay as they are, and are slower to read", failure);
            end(hour);
        });
    }

    private void end(long hour) {
        isBusy = false;
        dueByHour.remove(hour);
        finals.derived().announceArchived(hour);
        hoursInARow++;
        beginNext();
        if (!isBusy) {
            LOG.atLevel(hoursInARow > USUAL_HOURS ? Level.INFO : Level.DEBUG)
                    .log("This hub has archived the finals of {} hours", hoursInARow);
            hoursInARow = 0;
        }
    }

    /** One hour's work. */
    private final class Pass {
        private final long hour;
        private final Iterator<Plan> left;
        private @Nullable ArchivingTask task;

        Pass(long hour, Iterator<Plan> plans) {
            this.hour = hour;
            left = plans;
        }

        Optional<Long> step() {
            if (task != null && !task.isDone()) {
                // A plan that fails keeps its single finals, and holds up no other.
                if (!workers.succeeds(
                        new Span(hour * FinalAnswerStore.HOUR_MILLIS, (hour + 1) * FinalAnswerStore.HOUR_MILLIS),
                        task::step)) {
                    task = null;
                }
            } else if (left.hasNext()) {
                task = new ArchivingTask(store, finals, left.next(), hour);
            } else {
                finals.expiry().endArchiving(hour);
                return Optional.of(hour);
            }
            return Optional.empty();
        }
    }
}
