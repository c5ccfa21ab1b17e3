package skycube.shipper.state;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.shipper.delivery.Batch;
import skycube.shipper.follow.LogLocations;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.refusal.ShipperStopException;

/**
 * All that a shipper remembers but for its stores of lines, in one file that is replaced whole. A change takes effect with {@link #save}.
 *
 * <pre>
 * magic, version  "SKYSHIP" 06
 * checksum        CRC-32C of what follows, in eight bytes
 * since 3         producer, sequence, site, body, progress, whereabouts, marks to set, marks to ask for
 * since 4         the backlog's start and end
 * since 5         the body's lines, whether a batch was ever made, standings, route, the lease's nodes, cuts
 * since 6         the standings end with the time of the newest line that the lease waits for
 * optional        the stored headers. Release 0.2.0 neither writes nor reads them
 * optional        whether a line has counted by this route. Release 0.4.0 neither writes nor reads that
 * </pre>
 */
public final class ShipperCheckpoint {
    private static final long MAGIC = 0x534b_5953_4849_5000L;
    private static final int VERSION = 6;
    private static final int OLDEST_VERSION = 3;
    private static final String FILE = "checkpoint";

    private final Path folder;
    private final String producer;
    private final LogAcceptanceStates acceptance = new LogAcceptanceStates();
    private final List<Long> marksToAsk = new ArrayList<>();
    private final Map<String, Long> cuts = new TreeMap<>();
    private final Map<String, List<String>> storedHeaders = new TreeMap<>();

    private long sequence;
    private String site = Batch.NO_SITE;
    private PendingBatch pending = PendingBatch.NONE;
    private ProgressTable progress = new ProgressTable();
    private LogLocations locations = new LogLocations();
    private ReadAheadSpoolFile spoolFile;
    private boolean hasMadeBatch;
    private String route = "";
    private boolean hasRouteCounted;
    private List<URI> leaseNodes = List.of();

    /** What the file has of the parts that must not wait for the next batch to be saved. */
    private List<Object> saved = List.of();

    public ShipperCheckpoint(Path folder, String producer) {
        this.folder = folder;
        this.producer = producer;
        this.spoolFile = new ReadAheadSpoolFile(folder, ReadAheadSpoolFile.Range.EMPTY);
    }

    public static Optional<ShipperCheckpoint> load(Path folder) throws IOException {
        try {
            return Optional.of(decode(folder, new ByteReader(Files.readAllBytes(folder.resolve(FILE)))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (CorruptException e) {
            throw new ShipperStopException(
                    "%s is damaged, or of another version (%s). Delete it, and start with --from-end to send no line twice"
                            .formatted(folder.resolve(FILE), e.getMessage()));
        }
    }

    public String producer() {
        return producer;
    }

    /** The number of the pending batch, or else of the next. */
    public long openSequence() {
        return hasBatch() ? sequence : sequence + 1;
    }

    /** Makes sure that no later batch has the {@linkplain #openSequence open number}, and returns it. */
    public long useUpSequence() {
        sequence = openSequence();
        return sequence;
    }

    /** The only site that may save the pending batch. */
    public String site() {
        return site;
    }

    public void bindTo(String otherSite) {
        site = otherSite;
    }

    public boolean hasBatch() {
        return pending.body().length > 0;
    }

    public PendingBatch pending() {
        return pending;
    }

    public void beginBatch(PendingBatch next) {
        sequence++;
        pending = next;
        hasMadeBatch = true;
    }

    public void endBatch() {
        pending = PendingBatch.NONE;
    }

    public boolean hasMadeBatch() {
        return hasMadeBatch;
    }

    /** Whether every start so far has ended before it took a line out of the logs' past. */
    public boolean isUnused() {
        return !hasMadeBatch && spoolFile.isEmpty() && acceptance.anyHasPast();
    }

    /** As it stands after the pending batch and the backlog. */
    public ProgressTable progress() {
        return progress;
    }

    public LogLocations locations() {
        return locations;
    }

    /** The {@code #Fields} lines that logs and files go by. The file that had them may be long gone. */
    public Map<String, List<String>> storedHeaders() {
        return storedHeaders;
    }

    public ReadAheadSpoolFile spoolFile() {
        return spoolFile;
    }

    public LogAcceptanceStates acceptance() {
        return acceptance;
    }

    /** The marks of files of new logs, for which the site must be asked before anything more is sent. */
    public List<Long> marksToAsk() {
        return marksToAsk;
    }

    /**
     * Notes the format and the nodes by which lines go from now on, and returns whether they differ from the last
     * start's.
     */
    public boolean changeRoute(String next) {
        boolean isChanged = !route.equals(next);
        route = next;
        hasRouteCounted &= !isChanged;
        return isChanged;
    }

    /** Whether a line has counted since the format or the nodes last changed. */
    public boolean hasRouteCounted() {
        return hasRouteCounted;
    }

    public void onLineCounted() {
        hasRouteCounted = true;
    }

    /** The nodes of the site at which the shipper may hold a lease. */
    public List<URI> leaseNodes() {
        return leaseNodes;
    }

    public void setLeaseNodes(List<URI> nodes) {
        leaseNodes = List.copyOf(nodes);
    }

    /** The length to which each file of {@link RejectedLineStore} is to be cut at a start. */
    Map<String, Long> cuts() {
        return cuts;
    }

    public void save() throws IOException {
        byte[] content = encode();
        FileOperations.replace(
                folder.resolve(FILE),
                new ByteWriter()
                        .fixed(MAGIC + VERSION)
                        .fixed(checksum(content))
                        .raw(content, 0, content.length)
                        .toArray());
        saved = urgentParts();
        spoolFile.deleteIfEmpty();
    }

    /** Saves if a batch has ended, the backlog has changed, or a file has been found elsewhere. */
    public void saveIfChanged() throws IOException {
        if (!saved.equals(urgentParts())) {
            save();
        }
    }

    private List<Object> urgentParts() {
        return List.of(hasBatch(), spoolFile.range(), ByteBuffer.wrap(locations.toBytes()));
    }

    private byte[] encode() {
        var out = new ByteWriter().text(producer).varint(sequence).text(site).bytes(pending.body());
        progress.write(out);
        locations.write(out);
        out.list(pending.marksToSet(), out::fixed).list(marksToAsk, out::fixed);
        out.varint(spoolFile.range().start()).varint(spoolFile.range().end());
        out.list(pending.parts(), part -> part.write(out)).flag(hasMadeBatch);
        acceptance.write(out);
        out.text(route).list(leaseNodes, node -> out.text(node.toString()));
        out.list(cuts.entrySet(), cut -> out.text(cut.getKey()).varint(cut.getValue()));
        return out.list(storedHeaders.entrySet(), log -> out.text(log.getKey()).list(log.getValue(), out::text))
                .flag(hasRouteCounted)
                .toArray();
    }

    private static ShipperCheckpoint decode(Path folder, ByteReader file) {
        long version = file.fixed() - MAGIC;
        if (version < OLDEST_VERSION || version > VERSION) {
            throw new CorruptException("it is no checkpoint of version " + OLDEST_VERSION + " to " + VERSION);
        }
        long expected = file.fixed();
        byte[] content = file.raw(file.remaining());
        if (checksum(content) != expected) {
            throw new CorruptException("expected checksum " + expected + ", found " + checksum(content));
        }
        var in = new ByteReader(content);
        var checkpoint = new ShipperCheckpoint(folder, in.text());
        checkpoint.read(in, version);
        return checkpoint;
    }

    private void read(ByteReader in, long version) {
        sequence = in.varint();
        site = in.text();
        byte[] body = in.bytes();
        progress = ProgressTable.read(in, version);
        locations = LogLocations.read(in, version);
        List<Long> marksToSet = in.list(in::fixed);
        marksToAsk.addAll(in.list(in::fixed));
        spoolFile = version < 4
                ? spoolFile
                : new ReadAheadSpoolFile(folder, new ReadAheadSpoolFile.Range(in.varint(), in.varint()));
        if (version < 5) {
            pending = PendingBatch.ofBody(body, marksToSet);
            hasMadeBatch = sequence > 0;
            return;
        }
        pending = new PendingBatch(body, in.list(() -> RawLineChunk.read(in)), marksToSet);
        hasMadeBatch = in.flag();
        acceptance.read(in, version);
        route = in.text();
        leaseNodes = in.list(() -> URI.create(in.text()));
        for (int left = in.count(); left > 0; left--) {
            cuts.put(in.text(), in.varint());
        }
        for (int left = in.remaining() > 0 ? in.count() : 0; left > 0; left--) {
            storedHeaders.put(in.text(), in.list(in::text));
        }
        hasRouteCounted = in.remaining() > 0 && in.flag();
    }

    private static long checksum(byte[] content) {
        return Integer.toUnsignedLong(FileOperations.checksum(content, 0, content.length));
    }
}
