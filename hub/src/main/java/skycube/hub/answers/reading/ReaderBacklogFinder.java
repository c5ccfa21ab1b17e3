package skycube.hub.answers.reading;

import java.util.List;
import java.util.Map;
import skycube.cube.WindowSeries;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.links.LinkState;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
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
                            .endingAfter(oldestSourceEnd(reader, retention) - 1)
                            .first();
                    return new ReaderBacklog(
                            reader, readers.madeBefore(reader.definition()), wanted, Math.min(ready, reader.until()));
                })
                .toList();
    }

    /** The end of the oldest window that a source had when this disk first had the reader. From then on the reader has held it. */
    private long oldestSourceEnd(DefinitionPeriod reader, Retention now) {
        long since = Math.max(
                reader.definition().createdAt(),
                Math.min(now.time(), links.membership().diskLosses().atThisHub()));
        var then = new Retention(now.fleetMillis(), 0, since);
        return reader.definition().sources().stream()
                .map(readers.histories()::of)
                .map(QueryHistory::periods)
                .flatMap(List::stream)
                .mapToLong(source -> {
                    WindowSeries kept = then.keptWindows(source);
                    long earliest = since - then.keptMillis(source) - WindowExpiry.earlyMillisOf(kept);
                    return kept.first() < source.until()
                            ? Math.max(kept.first() + kept.length(), earliest)
                            : Long.MAX_VALUE;
                })
                .min()
                .orElse(0);
    }
}
