package skycube.shipper.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Lists the files to which a log's symbolic link could have led. Logs share folders, so it lists each only once. */
public final class SymlinkSurroundings {
    private record Level(Path root, int depth) {}

    private record Link(Path path, Path target, long placedMillis) {}

    /** Linux follows no more. */
    private static final int MAX_LINKS = 40;

    private final Path state;
    private final Map<Level, List<ListedFile>> listings = new HashMap<>();

    /** @param state is left out, because closing the file that is locked there would release the lock */
    public SymlinkSurroundings(Path state) throws IOException {
        this.state = state.toRealPath();
    }

    /** When the newest of the links that lead to the log was put in place, or 0 if there is none. */
    public static long linkedMillis(Path log) throws IOException {
        return linksTo(log).stream().mapToLong(Link::placedMillis).max().orElse(0);
    }

    /**
     * The files that are not empty and lie as deep as one of the two targets, under the nearest folder that holds both. That
     * folder also holds what each changed link points at, and the link itself if that is above them.
     */
    public Set<ListedFile> filesAround(Path log, Path before, Path now, long sinceMillis) throws IOException {
        Path root = folderOf(now);
        while (!before.startsWith(root)) {
            root = folderOf(root);
        }
        for (Link link : linksTo(log)) {
            for (Path end : List.of(link.path(), link.target())) {
                Path folder = end.getParent();
                if (link.placedMillis() >= sinceMillis
                        && folder != null
                        && folder.getNameCount() > 0
                        && root.startsWith(folder)) {
                    root = folder;
                }
            }
        }
        var files = new LinkedHashSet<ListedFile>();
        for (Path target : List.of(before, now)) {
            // Targets that share no folder are no reason to search the whole machine.
            Path from = root.getNameCount() > 0 ? root : folderOf(target);
            files.addAll(filesAt(new Level(from, target.getNameCount()), log));
        }
        return files;
    }

    private List<ListedFile> filesAt(Level level, Path log) throws IOException {
        List<ListedFile> known = listings.get(level);
        if (known != null) {
            return known;
        }
        var files = new ArrayList<ListedFile>();
        Files.walkFileTree(
                level.root(), Set.of(), level.depth() - level.root().getNameCount(), new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                        return folder.equals(state) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
                        if (path.getNameCount() == level.depth()
                                && attributes.isRegularFile()
                                && attributes.size() > 0) {
                            ListedFile.at(path, log, ListedFile.Role.ROTATED).ifPresent(files::add);
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    /** A folder that cannot be listed belongs to somebody else, or has just gone. */
                    @Override
                    public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
                        return failure instanceof FileSystemException
                                ? FileVisitResult.CONTINUE
                                : super.visitFileFailed(path, failure);
                    }
                });
        listings.put(level, files);
        return files;
    }

    /** A link may lead through further links. */
    private static List<Link> linksTo(Path log) throws IOException {
        var links = new ArrayList<Link>();
        var paths = new ArrayDeque<>(List.of(log));
        while (!paths.isEmpty() && links.size() < MAX_LINKS) {
            for (Path path = paths.remove(); path != null; path = path.getParent()) {
                try {
                    if (Files.isSymbolicLink(path)) {
                        Path link = folderOf(path).toRealPath().resolve(LogFinder.nameOf(path));
                        Path target = link.resolveSibling(Files.readSymbolicLink(link));
                        // A link that was made beforehand and then renamed keeps its time of modification.
                        var placed = (FileTime) Files.getAttribute(link, "unix:ctime", LinkOption.NOFOLLOW_LINKS);
                        links.add(new Link(link, LogFinder.resolved(target).normalize(), placed.toMillis()));
                        paths.add(target);
                    }
                } catch (NoSuchFileException _) {
                    // It is being replaced just now.
                }
            }
        }
        return links;
    }

    private static Path folderOf(Path path) {
        return requireNonNull(path.getParent());
    }
}
