package skycube.hub.migration;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.model.Store;
import skycube.sql.Plan;

/**
 * Migrates the finals of a release in which no measure could be null. That release dropped a condition such as
 * {@code bytes >= 0}, so it stored the answers of such a query under another fingerprint. They are copied and not moved,
 * since the same query without the condition still has that fingerprint.
 */
public record LegacyFinalsMigration(
        Store store, FinalAnswerStore finals, BiConsumer<LiveQueryState, View> onNewFingerprint) {
    /** Gives the query its earlier finals. Call it before any new final is made, as those may count nulls. */
    public void copyTo(LiveQueryState query, Schema schema) {
        Plan former = Plan.compileWithoutNulls(schema, query.definition().sql());
        if (former.fingerprint() == query.sharedPlan().plan().fingerprint()) {
            return;
        }
        onNewFingerprint.accept(query, former.view());
        for (OptionalLong end = finals.firstEndFrom(0);
                end.isPresent();
                end = finals.firstEndFrom(end.getAsLong() + FinalAnswerStore.HOUR_MILLIS)) {
            copyHour(end.getAsLong() / FinalAnswerStore.HOUR_MILLIS, former.fingerprint(), query);
        }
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
