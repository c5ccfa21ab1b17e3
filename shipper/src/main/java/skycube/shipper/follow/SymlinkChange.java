package skycube.shipper.follow;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static skycube.shipper.files.NumberedSeries.wordsOf;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.NumberedSeries;
import skycube.shipper.progress.TimeSpan;

/**
 * Sorts the files around a link that has changed unseen, by the rule that a link leads to one file at a time. A file that
 * was busy while the link is known to have led elsewhere is another log's. A file that was busy at any other time may
 * have been a target, whatever its name. It is taken for one if its numbers continue those of the known targets, and is
 * otherwise in doubt.
 */
final class SymlinkChange {
    /**
     * What the shipper knew at its last look.
     *
     * @param targets the files to which the link had led
     * @param read the times of the lines that it had read from each of the log's files
     */
    record LastLook(Set<Path> targets, long millis, List<TimeSpan> read) {}

    interface BusyPeriods {
        Optional<BusyPeriodSampler.Times> timesOf(ListedFile file) throws IOException;

        default Optional<TimeSpan> of(ListedFile file) throws IOException {
            return timesOf(file).map(BusyPeriodSampler.Times::busy);
        }
    }

    private final LastLook last;
    private final Path present;
    private final Collection<ListedFile> files;
    private final BusyPeriods periods;
    private final NumberedSeries series;
    private final long readUntilMillis;
    /** The times at which it is known where the link led. */
    private final List<TimeSpan> accounted;

    /** @param linkedMillis the link has led to the present target ever since, if that is after the last look */
    SymlinkChange(LastLook last, Path present, long linkedMillis, Collection<ListedFile> files, BusyPeriods periods) {
        this.last = last;
        this.present = present;
        this.files = files;
        this.periods = periods;
        series = new NumberedSeries(last.targets(), present);
        readUntilMillis =
                last.read().stream().mapToLong(TimeSpan::lastMillis).max().orElse(Long.MIN_VALUE);
        accounted = new ArrayList<>(last.read());
        if (linkedMillis > last.millis() + ListedFile.TICK_MILLIS) {
            accounted.add(new TimeSpan(linkedMillis + ListedFile.TICK_MILLIS, Long.MAX_VALUE));
        }
    }

    /** The files whose names and times both say that they were targets. Call it once, and before {@link #inDoubt}. */
    List<Path> sureTargets(Predicate<ListedFile> isFollowed) throws IOException {
        var numbered = new LinkedHashMap<ListedFile, TimeSpan>();
        // These times are too uncertain to rule a file out, but leave one in doubt that would otherwise be sent.
        var likelyAccounted = new ArrayList<TimeSpan>();
        for (ListedFile file : files) {
            boolean isKnown = last.targets().contains(file.uncompressedPath());
            if (file.path().equals(present)) {
                periods.of(file)
                        .ifPresent(busy -> likelyAccounted.add(new TimeSpan(busy.firstMillis(), Long.MAX_VALUE)));
            } else if (series.contains(file.path()) && isKnown) {
                periods.timesOf(file).ifPresent(times -> {
                    accounted.add(times.busy());
                    likelyAccounted.add(new TimeSpan(times.busy().firstMillis(), times.lateMillis()));
                });
            } else if (series.contains(file.path()) && !isFollowed.test(file)) {
                periods.of(file).ifPresent(busy -> numbered.put(file, busy));
            }
        }
        List<ListedFile> sure = numbered.entrySet().stream()
                .filter(entry -> isUnaccounted(entry.getValue()) && !hasRival(entry, numbered))
                .filter(entry -> likelyAccounted.stream().noneMatch(entry.getValue()::overlaps))
                .map(Map.Entry::getKey)
                .toList();
        sure.stream().map(numbered::get).forEach(accounted::add);
        return sure.stream().map(ListedFile::uncompressedPath).toList();
    }

    /** The files that may have been targets. */
    List<ListedFile> inDoubt(Predicate<ListedFile> isFollowed) throws IOException {
        var doubtful = new ArrayList<ListedFile>();
        Map<String, List<ListedFile>> candidates = files.stream()
                .filter(file -> !isFollowed.test(file) && (hasChanged(file) || series.contains(file.path())))
                .collect(groupingBy(file -> wordsOf(file.path())));
        Map<String, List<ListedFile>> byWords = candidates.isEmpty() ? Map.of() : filesByOtherWords();
        for (var alike : candidates.entrySet()) {
            if (!showsAnotherLog(byWords.getOrDefault(alike.getKey(), List.of()))) {
                for (ListedFile file : alike.getValue()) {
                    if (series.contains(file.path())
                            || periods.of(file).filter(this::isUnaccounted).isPresent()) {
                        doubtful.add(file);
                    }
                }
            }
        }
        return doubtful;
    }

    /** The newest come first, since they are the least likely to need decompressing. */
    private Map<String, List<ListedFile>> filesByOtherWords() {
        Map<String, List<ListedFile>> byWords = files.stream()
                .sorted(Comparator.comparing(ListedFile::modified).reversed())
                .collect(groupingBy(file -> wordsOf(file.path()), HashMap::new, toList()));
        byWords.remove(wordsOf(present));
        last.targets().forEach(target -> byWords.remove(wordsOf(target)));
        return byWords;
    }

    /** A quiet log may miss the link's known times on one day, so any of its files speaks for all with the same words. */
    private boolean showsAnotherLog(List<ListedFile> alike) throws IOException {
        for (ListedFile file : alike) {
            if (periods.of(file).filter(this::isAccounted).isPresent()) {
                return true;
            }
        }
        return false;
    }

    private boolean hasChanged(ListedFile file) {
        return file.modified().toMillis() >= last.millis();
    }

    private boolean isUnaccounted(TimeSpan busy) {
        return busy.lastMillis() >= readUntilMillis && !isAccounted(busy);
    }

    private boolean isAccounted(TimeSpan busy) {
        return accounted.stream().anyMatch(busy::overlaps);
    }

    /** A file and its archive exist side by side while it is compressed, and are no rivals. */
    private static boolean hasRival(Map.Entry<ListedFile, TimeSpan> file, Map<ListedFile, TimeSpan> all) {
        return all.entrySet().stream()
                .anyMatch(other -> other.getValue().overlaps(file.getValue())
                        && !other.getKey()
                                .uncompressedPath()
                                .equals(file.getKey().uncompressedPath()));
    }
}
