package skycube.shipper.files;

import static java.util.Objects.requireNonNull;
import static skycube.shipper.files.NumberOrder.shapeOf;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.FileOperations;
import skycube.shipper.refusal.UncertainLinesPolicy;

/**
 * Finds the files to which a log was a link only while the shipper was stopped. Tools such as cronolog number or date
 * them, so their paths lie between the last target that was seen and the present one.
 */
public final class MissedSymlinkTargetFinder {
    private final Path log;
    private final Path before;
    private final Path now;

    private MissedSymlinkTargetFinder(Path log, Path before, Path now) {
        this.log = log;
        this.before = before;
        this.now = now;
    }

    /** @param targets those that were seen */
    public static void addTo(Set<Path> targets, Path log, UncertainLinesPolicy whenUnsure) throws IOException {
        Path now = LogFinder.resolved(log);
        if (!Files.isSymbolicLink(log) || targets.contains(now)) {
            return;
        }
        // The last one that was seen is the newest by its time, or by its numbers if the files were copied without
        // their times.
        List<Path> lastSeen = Stream.of(
                        targets.stream()
                                .filter(target -> hasLikeFolders(target, now))
                                .max(Comparator.comparingLong(
                                        path -> path.toFile().lastModified())),
                        targets.stream()
                                .filter(target -> shapeOf(target).equals(shapeOf(now)))
                                .max(NumberOrder.AS_WRITTEN))
                .flatMap(Optional::stream)
                .distinct()
                .toList();
        for (Path before : lastSeen) {
            var missed = new MissedSymlinkTargetFinder(log, before, now);
            List<ListedFile> files = missed.filesOfSameShape();
            long leftMicros = files.stream()
                    .filter(file -> file.path().equals(before)
                            || file.uncompressedPath().equals(before))
                    .mapToLong(MissedSymlinkTargetFinder::modifiedMicros)
                    .min()
                    .orElse(Long.MIN_VALUE);
            for (ListedFile file : files) {
                if (!targets.contains(file.uncompressedPath()) && missed.wasTarget(file, leftMicros, whenUnsure)) {
                    targets.add(file.uncompressedPath());
                }
            }
        }
    }

    /** One of them may differ in a word, such as a month. */
    private static boolean hasLikeFolders(Path one, Path other) {
        return one.getNameCount() == other.getNameCount()
                && IntStream.range(0, one.getNameCount() - 1)
                                .filter(depth -> !shapeOf(one.getName(depth)).equals(shapeOf(other.getName(depth))))
                                .count()
                        <= 1;
    }

    private List<ListedFile> filesOfSameShape() throws IOException {
        List<Path> paths = List.of(requireNonNull(now.getRoot()));
        for (int depth = 0; depth < now.getNameCount(); depth++) {
            Path name = now.getName(depth);
            Path earlier = before.getName(depth);
            var deeper = new ArrayList<Path>();
            for (Path folder : paths) {
                if (before.startsWith(folder.resolve(name)) && now.startsWith(folder)) {
                    deeper.add(folder.resolve(name));
                } else if (Files.isDirectory(folder) && Files.isReadable(folder) && Files.isExecutable(folder)) {
                    FileOperations.list(folder).stream()
                            .filter(entry -> sharesEnds(
                                    shapeOf(requireNonNull(entry.getFileName())), shapeOf(earlier), shapeOf(name)))
                            .forEach(deeper::add);
                }
            }
            paths = deeper;
        }
        var files = new ArrayList<ListedFile>();
        for (Path path : paths) {
            if (!path.equals(now)) {
                listed(path).ifPresent(files::add);
            }
        }
        return files;
    }

    /** Whether a name has all that the two targets' names have in common. They may differ in a word, such as a month in any language. */
    private static boolean sharesEnds(String name, String one, String other) {
        int start = Arrays.mismatch(one.toCharArray(), other.toCharArray());
        if (start < 0) {
            return name.equals(one);
        }
        int end = start;
        while (!other.endsWith(one.substring(end))) {
            end++;
        }
        return name.startsWith(one.substring(0, start).replaceFirst("\\p{L}+$", ""))
                && name.endsWith(one.substring(end).replaceFirst("^\\p{L}+", ""));
    }

    /**
     * Its name and its times must agree. Either alone leaves a doubt.
     *
     * @param leftMicros when the earlier target was last written, even if it has been compressed since
     */
    private boolean wasTarget(ListedFile file, long leftMicros, UncertainLinesPolicy whenUnsure) throws IOException {
        long from =
                listed(before).map(MissedSymlinkTargetFinder::modifiedMicros).orElse(Long.MIN_VALUE);
        Optional<ListedFile> present = listed(now);
        boolean hasOneShape =
                Stream.of(before, file.path()).allMatch(path -> shapeOf(path).equals(shapeOf(now)));
        List<NumberOrder> rising = Stream.of(NumberOrder.values())
                .filter(order -> hasOneShape && order.compare(before, now) < 0)
                .toList();
        List<NumberOrder> between = rising.stream()
                .filter(order -> order.compare(before, file.path()) < 0 && order.compare(file.path(), now) < 0)
                .toList();
        boolean isNamedAlike = between.stream().anyMatch(order -> hasSharedLastNumber(file.path(), order));
        boolean endedBetween = modifiedMicros(file) >= from
                && modifiedMicros(file)
                        <= present.map(MissedSymlinkTargetFinder::modifiedMicros)
                                .orElse(Long.MAX_VALUE);
        boolean livedBetween = file.createdMicros() >= from
                && modifiedMicros(file)
                        <= present.map(ListedFile::createdMicros).orElse(Long.MAX_VALUE);
        if (isNamedAlike && endedBetween) {
            return true;
        }
        boolean endedLater = endedBetween && modifiedMicros(file) >= leftMicros;
        // Numbers that start over, as the hours of a day do, say nothing of what lies between.
        boolean startsOver = hasOneShape && rising.isEmpty();
        boolean mayBeDatedInWords = rising.isEmpty()
                && Stream.of(before, file.path(), now)
                        .allMatch(path ->
                                shapeOf(requireNonNull(path.getFileName())).contains("#"));
        boolean mayBeTarget = (startsOver && endedLater)
                || (livedBetween && !between.isEmpty())
                || (endedLater
                        && livedBetween
                        && (leftMicros != Long.MIN_VALUE || mayBeDatedInWords)
                        && hasSharedNumbers(file.path()));
        return (isNamedAlike || mayBeTarget)
                && whenUnsure.decide(
                        "%s may have been a link to %s while the shipper was stopped".formatted(log, file.path()),
                        "Start once with --when-unsure=send if such files belong to this log, or else with"
                                + " --when-unsure=skip");
    }

    /** A last number that both targets share may tell their log from another, as a port does. */
    private boolean hasSharedLastNumber(Path path, NumberOrder order) {
        BigInteger last = order.numbersOf(now).getLast();
        return !order.numbersOf(before).getLast().equals(last)
                || order.numbersOf(path).getLast().equals(last);
    }

    private boolean hasSharedNumbers(Path path) {
        List<BigInteger> earlier = NumberOrder.AS_WRITTEN.numbersOf(before);
        List<BigInteger> later = NumberOrder.AS_WRITTEN.numbersOf(now);
        return IntStream.range(0, Math.min(earlier.size(), later.size()))
                .filter(index -> earlier.get(index).equals(later.get(index)))
                .mapToObj(later::get)
                .allMatch(NumberOrder.AS_WRITTEN.numbersOf(path)::contains);
    }

    private Optional<ListedFile> listed(Path path) throws IOException {
        return ListedFile.at(path, log, ListedFile.Role.ROTATED);
    }

    private static long modifiedMicros(ListedFile file) {
        return file.modified().to(TimeUnit.MICROSECONDS);
    }
}
