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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Lists the files to which a log's symbolic link could have led. Logs share folders, so it lists each only once. */
public final class SymlinkSurroundings {
    private record Level(Path root, int depth) {}

    private final Path state;
    private final Map<Level, List<ListedFile>> listings = new HashMap<>();

    /** @param state is left out, because closing the file that is locked there would release the lock */
    public SymlinkSurroundings(Path state) throws IOException {
        this.state = state.toRealPath();
    }

    /** When the last link in the log's path was made, or 0 if there is none. */
    public static long linkedMillis(Path log) throws IOException {
        Optional<Path> link = lastLinkIn(log);
        try {
            return link.isEmpty()
                    ? 0
                    : Files.getLastModifiedTime(link.get(), LinkOption.NOFOLLOW_LINKS)
                            .toMillis();
        } catch (NoSuchFileException _) {
            return 0; // It is being replaced just now.
        }
    }

    /**
     * The files that are not empty and lie as deep as one of the two targets, under the nearest folder that holds both. That
     * folder holds the link too, if the link is above them.
     */
    public Set<ListedFile> filesAround(Path log, Path before, Path now) throws IOException {
        Path root = folderOf(now);
        while (!before.startsWith(root)) {
            root = folderOf(root);
        }
        Path ofLink = LogFinder.resolved(folderOf(lastLinkIn(log).orElse(log)).resolve("any"))
                .getParent();
        if (ofLink != null && ofLink.getNameCount() > 0 && root.startsWith(ofLink)) {
            root = ofLink;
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

    private static Optional<Path> lastLinkIn(Path log) {
        Path path = log;
        while (path != null && !Files.isSymbolicLink(path)) {
            path = path.getParent();
        }
        return Optional.ofNullable(path);
    }

    private static Path folderOf(Path path) {
        return requireNonNull(path.getParent());
    }
}
