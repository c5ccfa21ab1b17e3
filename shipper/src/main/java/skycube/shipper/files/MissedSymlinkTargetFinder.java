package skycube.shipper.files;

import static java.util.Objects.requireNonNull;
import static skycube.shipper.files.NumberOrder.shapeOf;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
        List<Path> seen = targets.stream()
                .filter(target -> shapeOf(target).equals(shapeOf(now)))
                .toList();
        // The last one that was seen is the newest by its time, or by its numbers if the files were copied without
        // their times.
        List<Path> lastSeen = Stream.of(
                        Comparator.comparingLong((Path path) -> path.toFile().lastModified()), NumberOrder.AS_WRITTEN)
                .flatMap(order -> seen.stream().max(order).stream())
                .distinct()
                .toList();
        for (Path before : lastSeen) {
            var missed = new MissedSymlinkTargetFinder(log, before, now);
            for (ListedFile file : missed.filesOfSameShape()) {
                if (!targets.contains(file.uncompressedPath()) && missed.wasTarget(file, whenUnsure)) {
                    targets.add(file.uncompressedPath());
                }
            }
        }
    }

    private List<ListedFile> filesOfSameShape() throws IOException {
        List<Path> paths = List.of(requireNonNull(now.getRoot()));
        for (int depth = 0; depth < now.getNameCount(); depth++) {
            Path name = now.getName(depth);
            var deeper = new ArrayList<Path>();
            for (Path folder : paths) {
                if (before.startsWith(folder.resolve(name)) && now.startsWith(folder)) {
                    deeper.add(folder.resolve(name));
                } else if (Files.isDirectory(folder)) {
                    FileOperations.list(folder).stream()
                            .filter(entry -> shapeOf(entry).equals(shapeOf(folder.resolve(name))))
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

    /** Its name and its times must agree. Either alone leaves a doubt. */
    private boolean wasTarget(ListedFile file, UncertainLinesPolicy whenUnsure) throws IOException {
        long from =
                listed(before).map(MissedSymlinkTargetFinder::modifiedMicros).orElse(Long.MIN_VALUE);
        Optional<ListedFile> present = listed(now);
        List<NumberOrder> rising = Stream.of(NumberOrder.values())
                .filter(order -> order.compare(before, now) < 0)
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
        // Numbers that start over, as the hours of a day do, say nothing of what lies between.
        boolean mayBeTarget =
                rising.isEmpty() ? endedBetween && from != Long.MIN_VALUE : livedBetween && !between.isEmpty();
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

    private Optional<ListedFile> listed(Path path) throws IOException {
        return ListedFile.at(path, log, ListedFile.Role.ROTATED);
    }

    private static long modifiedMicros(ListedFile file) {
        return file.modified().to(TimeUnit.MICROSECONDS);
    }
}
