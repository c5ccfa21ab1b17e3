package skycube.shipper.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.cube.FileOperations;
import skycube.shipper.files.ListedFile.Role;
import skycube.shipper.refusal.ShipperStopException;

/** Finds the files of the logs that the arguments name: each log itself, and its rotated files beside it. */
public final class LogFinder {
    private final List<Path> logs;
    private final SortedMap<Path, SortedSet<Path>> linkTargets;
    private final List<RotatedFileLocation> places;
    private final LogLocks locks;

    /** The files with one name, or with a rotated form of it, in one folder. */
    private record Sought(Path log, boolean isNamed) {}

    /**
     * @param linkTargets for each log, the files to which a symbolic link in its path has led. They are followed as rotated
     *     files for as long as they exist, and the finder keeps the map up to date.
     */
    public LogFinder(
            List<Path> logs,
            SortedMap<Path, SortedSet<Path>> linkTargets,
            List<RotatedFileLocation> places,
            LogLocks locks) {
        this.places = places;
        this.logs = logs;
        this.linkTargets = linkTargets;
        this.locks = locks;
    }

    /** Refuses an argument that could never yield a line. One that does not exist may yet appear. */
    public static Path checked(Path argument) {
        if (Files.exists(argument) && !Files.isRegularFile(argument)) {
            throw new ShipperStopException(argument + " is not a regular file. Name the log files themselves");
        }
        if (Files.notExists(argument) && argument.toString().matches(".*[*?\\[].*")) {
            throw new ShipperStopException(
                    argument + " looks like a pattern, which only a shell expands. Name the log itself:"
                            + " its rotated files are found beside it");
        }
        return argument.toAbsolutePath();
    }

    /** Lists each file once, however many names or links lead to it. */
    Collection<ListedFile> find() throws IOException {
        var found = new HashMap<ListedFile.Id, ListedFile>();
        for (var folder : soughtByFolder().entrySet()) {
            for (ListedFile file : list(folder.getKey(), folder.getValue())) {
                found.merge(file.id(), file, (one, other) -> one.role().compareTo(other.role()) <= 0 ? one : other);
            }
        }
        return found.values();
    }

    /** The log and the files to which it has been a link, each in its real folder. None if it is not an argument. */
    List<Path> realPathsOf(Path log) throws IOException {
        var paths = new ArrayList<Path>();
        soughtByFolder()
                .forEach((folder, names) -> names.forEach((name, sought) -> {
                    if (sought.log().equals(log)) {
                        paths.add(folder.resolve(name));
                    }
                }));
        return paths;
    }

    boolean hasPlaceFor(String logName, String name) {
        return places.stream().anyMatch(place -> place.logName().equals(logName) && place.fits(name));
    }

    private SortedMap<Path, Map<String, Sought>> soughtByFolder() throws IOException {
        var folders = new TreeMap<Path, Map<String, Sought>>();
        for (Path log : logs) {
            SortedSet<Path> targets = linkTargets.computeIfAbsent(log, _ -> new TreeSet<>());
            Path present = resolved(log);
            if (!present.equals(log)) {
                targets.add(present);
            }
            var gone = new ArrayList<Path>();
            for (Path target : targets) {
                seek(target, new Sought(log, false), folders);
                if (Files.notExists(target) && !hasRotatedFiles(target)) {
                    gone.add(target);
                }
            }
            gone.forEach(targets::remove);
            seek(log, new Sought(log, true), folders);
        }
        return folders;
    }

    /** The same path for every spelling of a log and every link to it, whether or not the file exists just now. */
    public static Path resolved(Path log) throws IOException {
        Path file = Files.isSymbolicLink(log) ? targetOf(log) : log;
        return realPath(requireNonNull(file.getParent()))
                .map(folder -> folder.resolve(nameOf(file)))
                .orElse(file);
    }

    /** In the midst of a rotation a link leads nowhere, and the rotated files are still beside where it points. */
    private static Path targetOf(Path link) throws IOException {
        Optional<Path> real = realPath(link);
        return real.isPresent() ? real.get() : link.resolveSibling(Files.readSymbolicLink(link));
    }

    private static void seek(Path path, Sought sought, Map<Path, Map<String, Sought>> folders) throws IOException {
        realPath(requireNonNull(path.getParent()))
                .ifPresent(folder -> folders.computeIfAbsent(folder, _ -> new TreeMap<>())
                        .merge(nameOf(path), sought, (one, other) -> one.isNamed() ? one : other));
    }

    private static boolean hasRotatedFiles(Path path) throws IOException {
        return entries(requireNonNull(path.getParent())).stream()
                .anyMatch(entry -> RotatedNames.logsOf(nameOf(entry)).contains(nameOf(path)));
    }

    private List<ListedFile> list(Path folder, Map<String, Sought> sought) throws IOException {
        locks.claim(folder, sought.keySet());
        var files = new ArrayList<ListedFile>();
        for (Path path : entries(folder)) {
            Sought itself = sought.get(nameOf(path));
            Sought rotatedFrom = RotatedNames.logsOf(nameOf(path)).stream()
                    .filter(sought::containsKey)
                    .findFirst()
                    .map(sought::get)
                    .orElse(null);
            boolean isNamed = itself != null && itself.isNamed();
            if (rotatedFrom != null) {
                ListedFile.at(path, rotatedFrom.log(), isNamed ? Role.NAMED_ROTATED : Role.ROTATED)
                        .ifPresent(files::add);
            } else if (itself != null) {
                ListedFile.at(path, itself.log(), isNamed ? Role.LIVE : Role.ROTATED)
                        .ifPresent(files::add);
            }
        }
        files.addAll(listPlaces(folder, sought));
        return files;
    }

    private List<ListedFile> listPlaces(Path folder, Map<String, Sought> sought) throws IOException {
        var files = new ArrayList<ListedFile>();
        var listings = new HashMap<Path, List<Path>>();
        for (RotatedFileLocation place : places) {
            Sought owner = sought.get(place.logName());
            if (owner != null) {
                List<Path> listing = listings.get(place.folder());
                listing = listing == null ? entries(folder.resolve(place.folder())) : listing;
                listings.put(place.folder(), listing);
                for (Path path : listing) {
                    if (place.fits(nameOf(path))) {
                        ListedFile.at(path, owner.log(), Role.ROTATED)
                                .filter(file -> file.modified().toMillis() >= place.sinceMillis())
                                .ifPresent(files::add);
                    }
                }
            }
        }
        return files;
    }

    private static List<Path> entries(Path folder) throws IOException {
        try {
            return FileOperations.list(folder);
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    private static Optional<Path> realPath(Path path) throws IOException {
        try {
            return Optional.of(path.toRealPath());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    public static String nameOf(Path path) {
        return String.valueOf(path.getFileName());
    }
}
