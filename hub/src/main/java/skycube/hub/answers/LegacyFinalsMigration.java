package skycube.hub.answers;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.Store;
import skycube.sql.Plan;

/**
 * Migrates the finals of a release in which no measure could be null. That release dropped a condition such as
 * {@code bytes >= 0}, so it stored the answers of such a query under another fingerprint. They are copied and not moved,
 * since the same query without the condition still has that fingerprint.
 */
record LegacyFinalsMigration(Store store, FinalAnswerStore finals, Consumer<LiveQueryState> onNewFingerprint) {
    private static final Logger LOG = LoggerFactory.getLogger(LegacyFinalsMigration.class);

    /** Nearly a week of the shortest slide. */
    private static final int MAX_SHOWN_WINDOWS = 100_000;

    /** Gives the query its earlier finals. Call it before any new final is made, as those may count nulls. */
    void copyTo(LiveQueryState query, Schema schema) {
        long former = Plan.compileWithoutNulls(schema, query.definition().sql()).fingerprint();
        if (former == query.sharedPlan().plan().fingerprint()) {
            return;
        }
        LOG.warn(
                "The query {} now leaves out nulls, so its open windows have no answer until they are final",
                query.definition().name());
        onNewFingerprint.accept(query);
        for (OptionalLong end = finals.firstEndFrom(0);
                end.isPresent();
                end = finals.firstEndFrom(end.getAsLong() + FinalAnswerStore.HOUR_MILLIS)) {
            copyHour(end.getAsLong() / FinalAnswerStore.HOUR_MILLIS, former, query);
        }
    }

    /** Those that are not final. Their totals stay with the former view, so a new open answer could regress from the last. */
    static Stream<WindowId> shownWindowsOf(LiveQueryState query, Now now) {
        return query.windows()
                .startingFrom(Math.min(query.neededFrom(), now.wall()))
                .begunBy(now.wall())
                .limit(MAX_SHOWN_WINDOWS)
                .map(window -> new WindowId(query.sharedPlan().view(window), window));
    }

    private void copyHour(long hour, long former, LiveQueryState query) {
        byte[] prefix = FinalAnswerStore.prefixOf(hour).fixed(former).toArray();
        store.scan(prefix, (key, value) -> {
            byte[] rest = Arrays.copyOfRange(key, prefix.length, key.length);
            var in = new ByteReader(rest);
            var window = new Span(in.fixed(), in.fixed());
            ByteWriter copy = FinalAnswerStore.prefixOf(hour)
                    .fixed(query.sharedPlan().plan().fingerprint());
            copy.raw(rest, 0, rest.length);
            query.holdFinal(window);
            finals.put(window, List.of(new Store.Put(copy.toArray(), value)));
        });
    }
}
