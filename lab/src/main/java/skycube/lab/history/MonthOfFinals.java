package skycube.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skycube.app.hub.RocksStore;
import skycube.cube.Span;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.Store;
import skycube.sql.Plan;
import skycube.sql.Row;

/**
 * Invented finals of the manual's billing query, by the minute. Customers' traffic falls with their rank, and the smaller ones miss more
 * minutes, so that 5,000 of them give 134 million rows in 30 days.
 *
 * @param sites how many each final lists, named s0, s1 and so on
 */
record MonthOfFinals(long from, int days, int customers, int sites) {
    static final String SQL =
            "SELECT parent_domain AS customer, time_bucket(INTERVAL 5 MINUTE, event_ts) AS step, sum(bytes) AS volume FROM requests GROUP BY customer, step";

    static final long MINUTE_MILLIS = 60_000;
    static final long DAY_MILLIS = 1_440 * MINUTE_MILLIS;

    record Usage(String customer, long step, long volume) {}

    long to() {
        return from + days * DAY_MILLIS;
    }

    LongStream minutesOf(int day) {
        return LongStream.range(0, 1_440).map(minute -> from + day * DAY_MILLIS + minute * MINUTE_MILLIS);
    }

    static String customer(int number) {
        return "customer-" + (100_000 + number) + ".example";
    }

    /** In the order of their names, which is not that of their sizes. */
    List<Usage> rowsOf(long start) {
        var random = new SplittableRandom(start);
        var rows = new ArrayList<Usage>();
        for (int number = 0; number < customers; number++) {
            long rank = 1 + number * 7_919L % customers;
            if (random.nextDouble() < 1 - 0.759 * rank / customers) {
                long volume = (long) (4e10 / rank * Math.exp(random.nextGaussian() / 2));
                rows.add(new Usage(customer(number), start - start % (5 * MINUTE_MILLIS), volume));
            }
        }
        return rows;
    }

    /** Writes them into a stopped hub's folder as release 0.3 would have, in place of what the plan has there. */
    void storeIn(Path hubData, Plan plan) throws IOException {
        try (RocksStore store = RocksStore.open(hubData)) {
            var finals = new FinalAnswerStore(store);
            finals.deleteWhere(plan.fingerprint(), from, window -> window.end() <= to());
            IntStream.range(0, days)
                    .forEach(day -> minutesOf(day).parallel().forEach(start -> {
                        var window = new Span(start, start + MINUTE_MILLIS);
                        finals.put(window, encode(plan, window));
                    }));
            store.sync();
        }
    }

    private List<Store.Change> encode(Plan plan, Span window) {
        var cutter = new FinalStorageFormat.Cutter();
        for (Usage usage : rowsOf(window.start())) {
            cutter.add(new Row(
                    List.of(new Row.Exact(usage.customer), new Row.Exact(usage.step), new Row.Exact(usage.volume)),
                    false));
        }
        var writer = new FinalStorageFormat.Writer(plan, window);
        var changes = new ArrayList<Store.Change>();
        cutter.finish().forEach(part -> changes.add(writer.next(part)));
        changes.add(writer.heading(
                1,
                IntStream.range(0, sites)
                        .mapToObj(site ->
                                new Coverage("s" + site, (window.end() - from) / (100 + site), true, 0, Set.of()))
                        .toList()));
        return changes;
    }
}
