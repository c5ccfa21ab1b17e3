package skycube.shipper.follow;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import skycube.shipper.files.FolderSearch;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogFinder;
import skycube.shipper.files.SymlinkSurroundings;
import skycube.shipper.progress.FileProgress;
import skycube.shipper.progress.LastReadFile;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.progress.TimeSpan;

/**
 * Adds the files to which a log's link led only while the shipper was stopped or paused to the link's known targets.
 * {@link SymlinkChange} has the rule, and the operator decides what that leaves in doubt.
 */
final class MissedSymlinkTargetFinder {
    /** Looks are 200 ms apart, and no tool changes a link twice in so short a time as this. */
    private static final long PAUSE_MILLIS = 5_000;

    private static final String CHOICES =
            "If all are files of this log, start once with --when-unsure=send. If not, start"
                    + " once with --when-unsure=skip and --old-lines=send, and add those that are to the arguments of that start";

    private final FollowOptions options;
    private final ProgressTable table;
    private final LogLocations locations;
    private final Map<String, List<String>> headers;
    private final FolderSearch search;

    private long lastLookMillis;

    MissedSymlinkTargetFinder(
            FollowOptions options,
            ProgressTable table,
            LogLocations locations,
            Map<String, List<String>> headers,
            FolderSearch search) {
        this.options = options;
        this.table = table;
        this.locations = locations;
        this.headers = headers;
        this.search = search;
    }

    /** It must precede every look, since a look notes a link's present target as if it had been the only one. */
    void beforeLook(long nowMillis) throws IOException {
        if (Math.abs(nowMillis - lastLookMillis) > PAUSE_MILLIS) {
            settle(changes());
        }
        lastLookMillis = nowMillis;
    }

    private Map<Path, SymlinkChange> changes() throws IOException {
        var changes = new LinkedHashMap<Path, SymlinkChange>();
        var surroundings = new SymlinkSurroundings(options.state());
        var sampler = new BusyPeriodSampler(options.format());
        for (var entry : locations.logs().entrySet()) {
            Path log = entry.getKey();
            Path present = LogFinder.resolved(log);
            if (present.equals(log) && entry.getValue().isEmpty()) {
                continue;
            }
            SymlinkChange.LastLook last = lastLookAt(log, entry.getValue());
            long linkedMillis = SymlinkSurroundings.linkedMillis(log);
            boolean hasChanged =
                    !last.targets().contains(present) || linkedMillis > last.millis() + ListedFile.TICK_MILLIS;
            if (hasChanged && !last.targets().isEmpty()) {
                Path before = Collections.max(
                        last.targets(),
                        Comparator.comparing(path -> path.toFile().lastModified()));
                List<String> ofLog = headers.getOrDefault(log.toString(), List.of());
                changes.put(
                        log,
                        new SymlinkChange(
                                last,
                                present,
                                linkedMillis,
                                surroundings.filesAround(log, before, present, last.millis()),
                                file -> sampler.timesOf(file, ofLog)));
                entry.getValue().addAll(last.targets());
                entry.getValue().add(present);
            }
        }
        return changes;
    }

    private SymlinkChange.LastLook lastLookAt(Path log, Set<Path> knownTargets) {
        List<FileProgress> texts = table.texts().stream()
                .filter(text -> text.log().equals(log.toString()))
                .toList();
        Optional<LastReadFile> live = table.texts().stream()
                .flatMap(text -> text.lastRead().stream())
                .filter(read -> read.log().equals(log) && read.liveAtMillis() > 0)
                .max(Comparator.comparing(LastReadFile::liveAtMillis));
        Optional<Long> millis = Stream.concat(
                        live.map(LastReadFile::liveAtMillis).stream(),
                        Stream.ofNullable(locations.emptyLogs().get(log)).map(EmptyLogTracker.Seen::sinceMillis))
                .max(Long::compare);
        // A line with a time in the future must not vouch for the time since the look.
        long untilMillis = millis.orElse(System.currentTimeMillis()) + ListedFile.TICK_MILLIS;
        List<TimeSpan> read = texts.stream()
                .flatMap(text -> text.times().stream())
                .map(times -> new TimeSpan(times.firstMillis(), Math.min(times.lastMillis(), untilMillis)))
                .toList();
        var targets = new TreeSet<>(knownTargets);
        if (targets.isEmpty()) {
            // The log was no link then, or release 0.2.0 read it through a link to a folder and noted no target.
            live.map(LastReadFile::path).ifPresent(targets::add);
        }
        return new SymlinkChange.LastLook(targets, millis.orElse(0L), read);
    }

    /** All sure targets come first, so that no log is asked about the files of another. */
    private void settle(Map<Path, SymlinkChange> changes) throws IOException {
        if (changes.isEmpty()) {
            return;
        }
        Set<ListedFile.Id> before = search.followed();
        for (var change : changes.entrySet()) {
            targetsOf(change.getKey()).addAll(change.getValue().sureTargets(file -> before.contains(file.id())));
        }
        Set<ListedFile.Id> followed = search.followed();
        for (var change : changes.entrySet()) {
            ask(change.getKey(), change.getValue().inDoubt(file -> followed.contains(file.id())));
        }
    }

    private void ask(Path log, List<ListedFile> inDoubt) throws IOException {
        var unread = new ArrayList<ListedFile>();
        for (ListedFile file : inDoubt) {
            if (new FolderSearch.Hit(log, file)
                    .read(open -> open.content().blocking().read(0, 1).length > 0 && !table.knowsFirstRecordOf(open))
                    .orElse(true)) {
                unread.add(file);
            }
        }
        String names =
                unread.stream().map(file -> file.path().toString()).sorted().collect(joining(", "));
        String doubt = "%s may have been a link to %s while the shipper was stopped".formatted(log, names);
        if (!unread.isEmpty() && options.whenUnsure().decide(doubt, CHOICES)) {
            unread.forEach(file -> targetsOf(log).add(file.uncompressedPath()));
        }
    }

    private Set<Path> targetsOf(Path log) {
        return locations.logs().computeIfAbsent(log, _ -> new TreeSet<>());
    }
}
