package skycube.hub.answers.stored;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.FlatIterator;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.hub.answers.stored.FinalStorageFormat.Heading;
import skycube.hub.model.Answer;
import skycube.sql.Plan;

/**
 * One query's stored finals, for a reader of many windows. The hub's thread makes it, and any thread may then read without the hub.
 *
 * @param plan it is empty for a query over answers, which has a fingerprint of its own
 * @param isDerived whether they are those of the SQL above the plan. Only the archived ones are found then, and their answers are good for all but their rows
 * @param shownAfter only the hub can say whether the query shows a window that ends by this time
 * @param hold keeps a window's final for as long as the query may show it
 * @param writtenOff a window's sites that are written off by now
 */
public record StoredHistory(
        FinalAnswerStore finals,
        long fingerprint,
        Optional<Plan> plan,
        long query,
        boolean isDerived,
        long shownAfter,
        Consumer<Span> hold,
        Function<Span, List<String>> writtenOff) {

    public StoredHistory(
            FinalAnswerStore finals,
            Plan plan,
            long query,
            boolean isDerived,
            long shownAfter,
            Consumer<Span> hold,
            Function<Span, List<String>> writtenOff) {
        this(finals, plan.fingerprint(), Optional.of(plan), query, isDerived, shownAfter, hold, writtenOff);
    }

    /** The finals of the outer SQL over those parts. */
    public static StoredHistory derivedFrom(List<StoredHistory> parts) {
        StoredHistory first = parts.getFirst();
        return new StoredHistory(
                first.finals,
                first.fingerprint,
                first.plan,
                first.query,
                true,
                parts.stream().mapToLong(StoredHistory::shownAfter).max().orElseThrow(),
                window -> parts.forEach(part -> part.hold.accept(window)),
                window -> parts.stream()
                        .flatMap(part -> part.writtenOff.apply(window).stream())
                        .distinct()
                        .toList());
    }

    /** The finals of a query over answers. */
    public static StoredHistory ofReader(FinalAnswerStore finals, long fingerprint, long reader, long expiredBy) {
        return new StoredHistory(
                finals, fingerprint, Optional.empty(), reader, true, expiredBy, _ -> {}, _ -> List.of());
    }

    /** The plan's own final of that window, also if it has expired and is only held for a query over these answers. */
    public Optional<Answer> held(Span window) {
        return single(window, KeyFilter.ALL).map(StoredWindows::sum);
    }

    public boolean writesArchives() {
        return finals.writesArchives();
    }

    /** @param keys the places of the group columns among the outputs */
    public DerivedArchiveWriter writer(long hour, int outputs, List<Integer> keys) {
        return new DerivedArchiveWriter(finals, seriesOf(hour), plan.isEmpty(), () -> finals.newDraft(outputs, keys));
    }

    /**
     * Finds the stored ones of the windows that start before {@code end}, ordered by their first windows. They are on the disk for good.
     *
     * @param onOther is given each of the remaining windows, oldest first
     */
    public List<StoredWindows> find(WindowSeries windows, long end, KeyFilter filter, Consumer<Span> onOther) {
        var found = new ArrayList<StoredWindows>();
        for (long start = windows.first(); start < end; ) {
            long hour = FinalKeys.hourOf(windows.window(start));
            List<Archive> archives = finals.archives().of(seriesOf(hour));
            var wanted = new LinkedHashMap<Integer, LongList>();
            for (; start < end && FinalKeys.hourOf(windows.window(start)) == hour; start += windows.slide()) {
                Span window = windows.window(start);
                int archive = placeOf(window, archives);
                if (window.end() <= shownAfter) {
                    onOther.accept(window);
                } else if (archive >= 0) {
                    wanted.computeIfAbsent(archive, _ -> new LongArrayList()).add(start);
                } else {
                    single(window, filter).ifPresentOrElse(found::add, () -> onOther.accept(window));
                }
            }
            wanted.forEach((place, starts) -> found.add(new Archived(archives.get(place), starts, filter)));
        }
        found.sort(Comparator.comparing(StoredWindows::firstWindow));
        found.forEach(stored -> hold.accept(stored.firstWindow()));
        if (found.stream().anyMatch(Single.class::isInstance)) {
            finals.sync(); // The hub may have written a final and have yet to sync and show it.
        }
        return found;
    }

    private Archive.Series seriesOf(long hour) {
        return new Archive.Series(hour, fingerprint, isDerived ? OptionalLong.of(query) : OptionalLong.empty());
    }

    private static int placeOf(Span window, List<Archive> archives) {
        int place = archives.size() - 1;
        while (place >= 0 && !archives.get(place).has(window)) {
            place--;
        }
        return place;
    }

    private Optional<StoredWindows> single(Span window, KeyFilter filter) {
        return Optional.ofNullable(isDerived ? null : finals.part(fingerprint, window, FinalKeys.HEADING))
                .filter(_ -> !finals.isGivenUp(fingerprint, window, query))
                .map(heading -> new Single(window, Heading.read(heading, _ -> List.of()), filter));
    }

    private final class Single implements StoredWindows {
        private final Span window;
        private final Heading heading;
        private final KeyFilter filter;

        Single(Span window, Heading heading, KeyFilter filter) {
            this.window = window;
            this.heading = heading;
            this.filter = filter;
        }

        @Override
        public Span firstWindow() {
            return window;
        }

        @Override
        public List<Span> windows() {
            return List.of(window);
        }

        @Override
        public long rowsToRead() {
            return heading.rows();
        }

        @Override
        public long rowsExpected() {
            return (long) (heading.rows() * filter.shareOf(_ -> KeyFilter.Range.UNKNOWN));
        }

        @Override
        public Answer sum() {
            return answerOf(window);
        }

        @Override
        public Answer answerOf(Span wanted) {
            return finals.get(plan.orElseThrow(), wanted, writtenOff.apply(wanted))
                    .orElseThrow(ExpiredFinalException::new);
        }

        @Override
        public Optional<Iterator<ColumnBlock>> blocks() {
            return Optional.empty();
        }

        @Override
        public Function<Span, Iterator<@Nullable Object[]>> rows() {
            return _ -> new FlatIterator<>(
                    IntStream.rangeClosed(1, heading.parts()).iterator(),
                    part -> finals.valuesOf(plan.orElseThrow(), window, heading, part).stream()
                            .filter(row -> filter.passes(column -> row[column]))
                            .toList()
                            .iterator());
        }
    }

    private final class Archived implements StoredWindows {
        private final Archive archive;
        private final LongList starts;
        private final boolean isWhole;
        private final KeyFilter filter;
        private final IntList blocks = new IntArrayList();
        private long rowsToRead;
        private double rowsExpected;

        Archived(Archive stored, LongList starts, KeyFilter filter) {
            archive =
                    stored.withoutHeadings(); // A question holds thousands of these, and needs none of their headings.
            this.starts = starts;
            this.filter = filter;
            isWhole = stored.isWhole() && starts.size() == stored.headings().size();
            List<BlockRanges> all = BlockRanges.listOf(finals.archives().bytesOf(stored, FinalKeys.RANGES));
            for (int block = 0; block < all.size(); block++) {
                double passing = all.get(block).rowsThatPass(filter);
                if (passing > 0) {
                    blocks.add(block);
                    rowsToRead += all.get(block).rows();
                    rowsExpected += passing * starts.size() / stored.headings().size();
                }
            }
        }

        @Override
        public Span firstWindow() {
            return new Span(starts.getLong(0), starts.getLong(0) + archive.length());
        }

        @Override
        public List<Span> windows() {
            return starts.longStream()
                    .mapToObj(start -> new Span(start, start + archive.length()))
                    .toList();
        }

        @Override
        public long rowsToRead() {
            return rowsToRead;
        }

        @Override
        public long rowsExpected() {
            return (long) rowsExpected;
        }

        @Override
        public Answer sum() {
            List<Span> windows = windows();
            byte[] heading = isWhole
                    ? finals.expand(archive, archive.summary())
                    : FinalStorageFormat.summaryOf(windows.stream()
                            .map(this::answerOf)
                            .map(answer -> plan.isEmpty()
                                    ? ReaderArchiveHeadings.entriesOf(answer)
                                    : DrainedSiteEntries.addTo(answer.sites(), answer.drained()))
                            .reduce(List.of(), Answer.Coverage::sum));
            if (!(plan.orElse(null) instanceof Plan own)) {
                return ReaderArchiveHeadings.answerOf(windows.getFirst(), heading);
            }
            List<String> leftOut = windows.stream()
                    .flatMap(window -> writtenOff.apply(window).stream())
                    .distinct()
                    .toList();
            Answer sum = finals.answerOf(own, windows.getFirst(), heading, leftOut, sites -> sites);
            // A site that some windows cover is named if another lacks it, as when they are read one by one.
            return sum.writtenOff().equals(leftOut)
                    ? sum
                    : sum.withWrittenOff(windows.stream()
                            .flatMap(window -> answerOf(window).writtenOff().stream())
                            .distinct()
                            .toList());
        }

        @Override
        public Answer answerOf(Span window) {
            Archive listed = finals.archives().with(archive.series(), window).orElseThrow(ExpiredFinalException::new);
            byte[] heading = finals.expand(listed, listed.headingOf(window));
            return plan.map(own -> finals.answerOf(own, window, heading, writtenOff.apply(window), sites -> sites))
                    .orElseGet(() -> ReaderArchiveHeadings.answerOf(window, heading));
        }

        @Override
        public Optional<Iterator<ColumnBlock>> blocks() {
            return isWhole
                    ? Optional.of(blocks.intStream()
                            .mapToObj(block -> finals.archives().block(archive, block))
                            .iterator())
                    : Optional.empty();
        }

        @Override
        public Function<Span, Iterator<@Nullable Object[]>> rows() {
            ArchivedRows rows = finals.archives().rows(archive, blocks.intStream(), filter);
            return window -> rows.of(window.start()).iterator();
        }
    }
}
