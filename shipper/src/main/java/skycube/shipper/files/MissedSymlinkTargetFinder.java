package skycube.shipper.files;

import static java.util.Objects.requireNonNull;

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
import java.util.regex.Pattern;
import skycube.cube.FileOperations;
import skycube.shipper.refusal.UncertainLinesPolicy;

/**
 * Finds the files to which a log was a link only while the shipper was stopped. Tools such as cronolog number or date
 * them, so their paths lie between the last target that was seen and the present one.
 */
public final class MissedSymlinkTargetFinder {
    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Comparator<Path> BY_NUMBERS =
            Comparator.comparing(path -> numbersOf(path).toArray(BigInteger[]::new), Arrays::compare);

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
        Optional<Path> before = targets.stream()
                .filter(target -> shapeOf(target).equals(shapeOf(now)) && BY_NUMBERS.compare(target, now) < 0)
                .max(BY_NUMBERS);
        if (before.isPresent() && Files.isSymbolicLink(log) && !targets.contains(now)) {
            var missed = new MissedSymlinkTargetFinder(log, before.get(), now);
            for (ListedFile file : missed.filesBetween()) {
                if (missed.wasTarget(file, whenUnsure)) {
                    targets.add(file.uncompressedPath());
                }
            }
        }
    }

    private List<ListedFile> filesBetween() throws IOException {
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
            if (BY_NUMBERS.compare(before, path) < 0 && BY_NUMBERS.compare(path, now) < 0) {
                listed(path).ifPresent(files::add);
            }
        }
        return files;
    }

    /** A last number that both targets share may tell their log from another, as a port does. Times must agree too. */
    private boolean wasTarget(ListedFile file, UncertainLinesPolicy whenUnsure) throws IOException {
        long from =
                listed(before).map(MissedSymlinkTargetFinder::modifiedMicros).orElse(Long.MIN_VALUE);
        Optional<ListedFile> present = listed(now);
        BigInteger last = numbersOf(now).getLast();
        boolean isNamedAlike = !numbersOf(before).getLast().equals(last)
                || numbersOf(file.path()).getLast().equals(last);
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
        return (isNamedAlike || livedBetween)
                && whenUnsure.decide(
                        "%s may have been a link to %s while the shipper was stopped".formatted(log, file.path()),
                        "Start once with --when-unsure=send if such files belong to this log, or else with"
                                + " --when-unsure=skip");
    }

    private Optional<ListedFile> listed(Path path) throws IOException {
        return ListedFile.at(path, log, ListedFile.Role.ROTATED);
    }

    private static long modifiedMicros(ListedFile file) {
        return file.modified().to(TimeUnit.MICROSECONDS);
    }

    private static String shapeOf(Path path) {
        return NUMBER.matcher(RotatedNames.withoutCompression(path.toString())).replaceAll("#");
    }

    private static List<BigInteger> numbersOf(Path path) {
        return NUMBER.matcher(RotatedNames.withoutCompression(path.toString()))
                .results()
                .map(number -> new BigInteger(number.group()))
                .toList();
    }
}
