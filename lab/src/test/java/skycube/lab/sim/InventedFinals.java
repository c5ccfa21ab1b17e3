package skycube.lab.sim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;
import skycube.sql.Plan;
import skycube.sql.Row;

/** Gives a stopped hub a past, for the manual's rules to look back on. */
public final class InventedFinals {
    private InventedFinals() {}

    public static String fromCookbook(String name) throws IOException {
        return Pattern.compile("```sql\n-- " + name + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/alerts.md")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    /** Stores a final for each minute of that span, in the place of any that the plan has there. */
    public static void store(Store disk, Plan plan, Span span, int sites, Function<Span, List<List<Object>>> rows) {
        var finals = new FinalAnswerStore(disk);
        finals.deleteWhere(plan.fingerprint(), span.start(), window -> window.end() <= span.end());
        for (long start = span.start(); start < span.end(); start += 60_000) {
            var window = new Span(start, start + 60_000);
            var cutter = new FinalStorageFormat.Cutter();
            rows.apply(window)
                    .forEach(row -> cutter.add(
                            new Row(row.stream().<Row.Value>map(Row.Exact::new).toList(), false)));
            var writer = new FinalStorageFormat.Writer(plan, window);
            var changes = new ArrayList<Store.Change>();
            cutter.finish().forEach(part -> changes.add(writer.next(part)));
            changes.add(writer.heading(
                    1,
                    IntStream.range(0, sites)
                            .mapToObj(site -> new Answer.Coverage("s" + site, 1, true, 0, Set.of()))
                            .toList()));
            finals.put(window, changes);
        }
        disk.sync();
    }
}
