package skycube.hub.answers.reading;

import java.util.List;
import java.util.Map;
import skycube.cube.WindowSeries;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.links.LinkState;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryTimeline;
import skycube.hub.model.ReaderBacklog;
import skycube.hub.model.Retention;

/** Finds the finals of queries over answers that this hub has yet to make. */
public record ReaderBacklogFinder(ReaderProgressStore readers, SharedPlans plans, LinkState links) {
    /** @param retention its time is one by which windows have surely ended */
    public List<ReaderBacklog> find(Retention retention) {
        Map<Long, Long> holds = readers.holdsOnSources();
        return readers.readers().stream()
                .filter(reader -> !readers.isFinished(reader))
                .map(reader -> {
                    long ready = plans.neededFrom(reader.definition(), readers.histories(), retention.time());
                    long wanted = ReaderProgressStore.neededWindows(reader, retention, holds)
                            .endingAfter(oldestWantedEnd(reader, retention) - 1)
                            .first();
                    return new ReaderBacklog(
                            reader, readers.madeBefore(reader.definition()), wanted, Math.min(ready, reader.until()));
                })
                .toList();
    }

    /** The reader's windows that end before this are left to those who read them. It has held its sources since this disk first had it. */
    private long oldestWantedEnd(DefinitionPeriod reader, Retention now) {
        long since = Math.max(
                reader.definition().createdAt(),
                Math.min(now.time(), links.membership().diskLosses().atThisHub()));
        var then = new Retention(now.fleetMillis(), 0, since);
        return reader.definition().sources().stream()
                .map(readers.histories()::of)
                .mapToLong(source -> oldestEndFor(reader, source, then))
                .reduce(since, Math::min);
    }

    /** The end of the oldest window that the source had then. If none had expired, some earlier windows can be made too. */
    private static long oldestEndFor(DefinitionPeriod reader, QueryHistory source, Retention then) {
        if (!(QueryTimeline.of(source, then).oldestKept().orElse(null) instanceof QueryTimeline.Stretch oldest)) {
            return 0;
        }
        WindowSeries kept = oldest.windows();
        long early = oldest.from() > source.from()
                ? 0
                : WindowExpiry.earlyMillisOf(reader.definition().windows());
        return Math.max(
                kept.first() + kept.length() - early,
                then.time() - then.keptMillis(oldest.period()) - WindowExpiry.earlyMillisOf(kept));
    }
}
