package skycube.shipper.progress;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.shipper.files.LineFingerprint;
import skycube.shipper.files.LineFingerprint.Found;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileMatch.Kind;

/**
 * Tracks how far one <em>text</em> has been read: the content of a log file, which rotation may move or copy to other
 * files. It keeps a sample of the lines, by which any file that holds the text is recognised.
 *
 * <p>The sample has every line up to the first record, because headers are the same in many files and a record, with
 * its time, seldom is. It has every line of the next {@value #OPENING_BYTES} bytes too, for files that begin in the same
 * second. From there it has the line at each power of two of the offset, and the last line read.
 */
public final class FileProgress {

    static final int MAX_HEADER_LINES = 256;
    static final int OPENING_BYTES = 512;
    /**
     * A few equal lines prove little in a log that repeats its records, so its sample has every line of this many
     * bytes.
     */
    static final int REPETITIVE_OPENING_BYTES = 8 << 10;

    private static final long NO_RECORD = Long.MAX_VALUE;

    private final long key;
    private final List<LineFingerprint> sample;
    /** How many lines at the start of the sample were taken while looking for the first record. */
    private int headerLines;

    private long firstRecordEnd = NO_RECORD;
    /** Whether all the text after the sample counts as read too. That spares decompressing a file only to skip it. */
    private boolean skipsTheRest;
    /** The file in which the text was written. It only decides between files whose samples cannot. */
    private long inode;
    /** When that file was made, since a later file may be given its inode. */
    private long createdMicros;
    /** The path of the live file that held the text when it was last seen, or empty if it had been rotated. */
    private String livePath = "";
    /** The fingerprint of a compressed file with nothing left to read, which so need not be decompressed again. */
    private long finishedArchive;

    private long lastSeenMillis;

    private final LastLinesFingerprint lastLines = new LastLinesFingerprint();
    /** Up to here the lines that follow the text need no search for copied lines. */
    private long searchedUntil;
    /** Where the text was last read, until its file is gone and has been searched for. */
    private Optional<LastReadFile> lastRead = Optional.empty();

    /** Whether this run has given up the search for its file. It is not stored. */
    private boolean isSearchPutOff;

    /** Whether this run has read its file. It is not stored. */
    private boolean isReadInThisRun;

    /** The argument through which the text was written, or else first found. */
    private String log = "";

    private Optional<Long> firstMillis = Optional.empty();

    public FileProgress(long key, List<LineFingerprint> header, long inode) {
        this.key = key;
        this.sample = new ArrayList<>(header);
        this.headerLines = header.size();
        this.inode = inode;
    }

    public long key() {
        return key;
    }

    public long end() {
        return sample.isEmpty() ? 0 : sample.getLast().end();
    }

    LineFingerprint lastLine() {
        return sample.getLast();
    }

    public boolean hasRecordBefore(long offset) {
        return firstRecordEnd <= offset;
    }

    /** Whether the offset lies among the first few records, which two files can have in common by chance. */
    boolean isInOpening(long offset) {
        return offset >= firstRecordEnd && offset - firstRecordEnd < OPENING_BYTES;
    }

    /** Whether two of the first few records are equal. */
    boolean repeatsFirstRecords() {
        var hashes = new HashSet<Long>();
        return sample.stream().filter(line -> isInOpening(line.end())).anyMatch(line -> !hashes.add(line.hash()));
    }

    public List<LineFingerprint> linesBefore(long offset) {
        return sample.stream().filter(line -> line.end() <= offset).toList();
    }

    public boolean skipsTheRest() {
        return skipsTheRest;
    }

    public void skipTheRest() {
        skipsTheRest = true;
    }

    long inode() {
        return inode;
    }

    public boolean isOfSameLogAs(LogFile file) {
        return log.equals(file.listed().log().toString());
    }

    public Optional<TimeSpan> times() {
        return TimeSpan.of(firstMillis, lastMillis());
    }

    public Optional<Long> lastMillis() {
        return lastLines.lastMillis();
    }

    public String livePath() {
        return livePath;
    }

    public void forgetLivePath() {
        livePath = "";
    }

    /** Notes a file that holds all the text that was read. */
    public void heldBy(LogFile file) {
        if (log.isEmpty() || file.isLive()) {
            log = file.listed().log().toString();
        }
        if (file.hasName()) {
            livePath = file.isLive() ? file.listed().path().toString() : "";
        }
        if (file.isLive() || file.isCompressedLog()) {
            inode = file.inode();
            createdMicros = file.listed().createdMicros();
        }
    }

    /** Whether the text is a rotated file's, and this is a live file in which it was not written. */
    boolean wasRotatedAwayFrom(LogFile file) {
        return file.isLive() && livePath.isEmpty() && hasRecordBefore(end()) && !wasWrittenIn(file);
    }

    public Optional<LastReadFile> lastRead() {
        return lastRead;
    }

    /** Whether the text was in the log itself when it was last seen, or was not read to its end. */
    public boolean mayGoOn() {
        return !livePath.isEmpty()
                || lastRead.filter(read -> read.hasMore() || read.liveAtMillis() > 0)
                        .isPresent();
    }

    /** Whether a server may have added to its file, rotated or not, while the shipper was stopped. */
    public boolean mayHaveGrownUnseen() {
        return !isReadInThisRun && !skipsTheRest();
    }

    public void readIn(LogFile file, boolean hasMore) {
        isReadInThisRun = true;
        if (file.hasName()) {
            ListedFile listed = file.listed();
            isSearchPutOff = false;
            lastRead = Optional.of(new LastReadFile(
                    listed.log(),
                    listed.path(),
                    listed.modified().toMillis(),
                    file.isLog() ? listed.listedMillis() : 0,
                    hasMore));
        }
    }

    /** A compressed log is rotated without a change to its bytes, and so without being read again. */
    public void foundFinishedIn(LogFile archive) {
        if (livePath.isEmpty() && archive.isLog() != mayGoOn()) {
            readIn(archive, false);
        }
    }

    /** Leaves the search for its file to a later start, whose arguments may name its log again. */
    public void putOffSearch() {
        isSearchPutOff = true;
        forgetLivePath();
    }

    boolean isToBeSearchedFor() {
        return lastRead.isPresent() && !isSearchPutOff;
    }

    public void forgetLastRead() {
        lastRead = Optional.empty();
        forgetLivePath();
    }

    public long searchedUntil() {
        return searchedUntil;
    }

    public void searchedUpTo(long offset) {
        searchedUntil = offset;
    }

    /** The sampled lines from the first record on. Of equal ones it gives the last. */
    Collection<LineFingerprint> distinctSampledLines() {
        var byHash = new LinkedHashMap<Long, LineFingerprint>();
        Stream.concat(sample.stream(), lastLines.all().stream())
                .filter(line -> hasRecordBefore(line.end()))
                .forEach(line -> byHash.put(line.hash(), line));
        return List.copyOf(byHash.values());
    }

    /** A hash of the text up to the end of each of its first few records, as far as they were read. */
    public List<Long> openingHashes() {
        return hashesUpTo(line -> isInOpening(line.end()), LineFormat.CONVINCING_LINES);
    }

    /** Whether further lines would add nothing to {@link #openingHashes}. */
    public boolean hasWholeOpening() {
        return openingHashes().size() == LineFormat.CONVINCING_LINES
                || (end() >= firstRecordEnd && !isInOpening(end()));
    }

    /** What {@link #openingHashes} could give under any format. It is for a text in which no record was found. */
    public List<Long> hashesOfFirstLines(int count) {
        return hashesUpTo(_ -> true, count);
    }

    public boolean wasWrittenIn(LogFile file) {
        return inode == file.inode() && createdMicros == file.listed().createdMicros();
    }

    long finishedArchive() {
        return finishedArchive;
    }

    public void finishArchive(long fingerprint) {
        finishedArchive = fingerprint;
    }

    long lastSeenMillis() {
        return lastSeenMillis;
    }

    void seenAt(long millis) {
        lastSeenMillis = millis;
    }

    public FileMatch compareWith(LogContent content) throws IOException {
        long same = 0;
        for (LineFingerprint line : sample) {
            Found found = content.find(line);
            if (found != Found.SAME) {
                boolean isExact = line.offset() == same;
                Kind kind = isExact ? Kind.BRANCHES : found == Found.OTHER ? Kind.DIFFERS : Kind.SHORTER;
                return new FileMatch(this, kind, same);
            }
            same = line.end();
        }
        return new FileMatch(this, Kind.COMPLETE, same);
    }

    public boolean sharesFirstRecordWith(LogContent content) throws IOException {
        return firstRecordEnd != NO_RECORD && beginsLike(content);
    }

    public boolean hasOtherFirstRecordThan(FileProgress other) {
        return firstRecordEnd != NO_RECORD && firstRecordEnd != other.firstRecordEnd;
    }

    /** Takes over the first record of a new reading of its beginning, if a wrong format has taken that for a header. */
    public void correctFirstRecord(FileProgress reread) {
        if (reread.firstRecordEnd < firstRecordEnd && reread.headerLines <= headerLines) {
            firstRecordEnd = reread.firstRecordEnd;
            headerLines = reread.headerLines;
            firstMillis = reread.firstMillis;
        }
    }

    boolean beginsLike(LogContent content) throws IOException {
        for (LineFingerprint line : sample.subList(0, headerLines)) {
            if (content.find(line) != Found.SAME) {
                return false;
            }
        }
        return true;
    }

    /** Takes in lines that were read at that offset, which is not before {@link #end}. */
    public void add(long offset, byte[] lines, LineFormat format) {
        lastLines.add(offset, lines, format);
        if (!hasRecordBefore(offset)) {
            firstMillis = firstMillis.or(() -> TimeSpan.firstIn(lines, format));
        }
        finishedArchive = 0; // No archive is known to hold the longer text.
        if (sample.size() > headerLines
                && !holdsPowerOfTwo(sample.getLast())
                && !isSampledWhole(sample.getLast().offset())) {
            sample.removeLast();
        }
        for (int at = 0; at < lines.length && isInHeader(offset + at); at = LineBoundaries.end(lines, at)) {
            addLineAt(at, offset, lines);
            headerLines++;
            if (format.hasRecord(Arrays.copyOfRange(lines, at, LineBoundaries.end(lines, at)))) {
                firstRecordEnd = end();
            }
        }
        while (end() >= offset && end() < offset + lines.length && isSampledWhole(end())) {
            addLineAt((int) (end() - offset), offset, lines);
        }
        for (long power = 1; power < offset + lines.length; power *= 2) {
            if (power >= offset) {
                addLineAt((int) (power - offset), offset, lines);
            }
        }
        addLineAt(lines.length - 1, offset, lines);
    }

    void write(ByteWriter out) {
        out.fixed(key).list(sample, line -> line.write(out)).fixed(inode);
        out.varint(headerLines).varint(firstRecordEnd).flag(skipsTheRest);
        out.text(livePath).fixed(createdMicros).fixed(finishedArchive).varint(lastSeenMillis);
        lastLines.write(out);
        out.varint(searchedUntil).list(lastRead.stream().toList(), read -> read.write(out));
        out.text(log).list(firstMillis.stream().toList(), out::fixed);
    }

    static FileProgress read(ByteReader in, long version) {
        var progress = new FileProgress(in.fixed(), in.list(() -> LineFingerprint.read(in)), in.fixed());
        progress.headerLines = in.below(progress.sample.size() + 1);
        progress.firstRecordEnd = in.varint();
        progress.skipsTheRest = in.flag();
        progress.livePath = in.text();
        progress.createdMicros = in.fixed();
        progress.finishedArchive = in.fixed();
        progress.lastSeenMillis = in.varint();
        progress.lastLines.read(in);
        progress.searchedUntil = in.varint();
        progress.lastRead =
                in.list(() -> LastReadFile.read(in, version)).stream().findFirst();
        if (version > 3) {
            progress.log = in.text();
            progress.firstMillis = in.list(in::fixed).stream().findFirst();
        }
        return progress;
    }

    private List<Long> hashesUpTo(Predicate<LineFingerprint> isWanted, int count) {
        var hashes = new ArrayList<Long>();
        var stream = Hashing.xxh3_64().hashStream();
        for (LineFingerprint line : sample) {
            stream.putLong(line.hash());
            if (isWanted.test(line) && hashes.size() < count) {
                hashes.add(stream.getAsLong());
            }
        }
        return hashes;
    }

    private boolean isSampledWhole(long offset) {
        return isInOpening(offset)
                || (offset >= firstRecordEnd
                        && offset - firstRecordEnd < REPETITIVE_OPENING_BYTES
                        && repeatsFirstRecords());
    }

    private boolean isInHeader(long offset) {
        return firstRecordEnd == NO_RECORD && sample.size() < MAX_HEADER_LINES && offset == end();
    }

    private void addLineAt(int index, long offset, byte[] lines) {
        if (offset + index >= end()) {
            sample.add(LineFingerprint.at(index, offset, lines));
        }
    }

    private static boolean holdsPowerOfTwo(LineFingerprint line) {
        return Long.highestOneBit(line.end() - 1) >= line.offset();
    }

    /** The argument through which the text was written, or else first found. */
    public String log() {
        return log;
    }

    /** Whether the two were written in one file, which must then have been emptied between them. */
    public boolean sharesFileWith(FileProgress other) {
        return createdMicros != 0 && inode == other.inode && createdMicros == other.createdMicros;
    }

    /** Roughly, from the lengths of the sampled lines. */
    public long estimatedLines() {
        return end()
                * sample.size()
                / Math.max(1, sample.stream().mapToLong(LineFingerprint::length).sum());
    }
}
