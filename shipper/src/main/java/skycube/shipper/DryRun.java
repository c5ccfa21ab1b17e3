package skycube.shipper;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.formats.LineBoundaries;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;
import skycube.shipper.files.ListedFile;
import skycube.shipper.files.LogContent;
import skycube.shipper.files.LogFile;
import skycube.shipper.files.LogFinder;
import skycube.shipper.refusal.ShipperStopException;

/** Prints the records that a format makes of some files, of any age and in order. It needs no site and no state. */
public final class DryRun {
    private static final Logger LOG = LoggerFactory.getLogger(DryRun.class);
    private static final int MAX_REPORTED_LINES = 100;

    private final LineFormat format;
    private final OutputStream out;
    private long lines;
    private long records;
    private long misfits;
    private String lastReason = "";

    public DryRun(LineFormat format, OutputStream out) {
        this.format = format;
        this.out = out;
    }

    /** Says what is wrong with the file as a whole: that it is damaged, or that most of its lines do not fit. */
    public List<String> print(Path path) throws IOException {
        lines = 0;
        records = 0;
        misfits = 0;
        ListedFile listed = ListedFile.at(LogFinder.checked(path), path, ListedFile.Role.LIVE)
                .orElseThrow(() -> new ShipperStopException(path + " does not exist"));
        try (var file = new LogFile(FileChannel.open(path), listed)) {
            file.refresh();
            printAll(file.content(), path);
            file.tears().forEach(where -> LOG.warn("{} has a torn write at {}", path, where));
            var problems = new ArrayList<String>();
            file.damage().ifPresent(why -> problems.add(path + " is damaged, and was read up to this: " + why));
            if (misfits > 0 && misfits >= records) {
                problems.add("%s: %d of %d lines do not fit the format: %s"
                        .formatted(path, misfits, misfits + records, lastReason));
            }
            return problems;
        }
    }

    private void printAll(LogContent content, Path path) throws IOException {
        long offset = 0;
        for (byte[] bytes = nextLines(content, 0); bytes.length > 0; bytes = nextLines(content, offset)) {
            for (byte[] line : LineBoundaries.forwards(bytes).toList()) {
                printLine(line, path);
            }
            offset += bytes.length;
        }
    }

    /** The last line of the file needs no line feed. */
    private static byte[] nextLines(LogContent content, long offset) throws IOException {
        byte[] bytes = content.read(offset, LineBoundaries.MAX_LINE_BYTES);
        return LineBoundaries.wholeLength(bytes) == 0 ? bytes : LineBoundaries.whole(bytes);
    }

    private void printLine(byte[] line, Path path) throws IOException {
        lines++;
        switch (format.parse(line)) {
            case ParsedLine.Request(byte[] json)
            when LineFormat.json().isWholeRecord(json) -> {
                records++;
                out.write(json);
                out.write('\n');
            }
            case ParsedLine.Request _ -> report(path, "the line is not one JSON object with a \"ts\"");
            case ParsedLine.Misfit(String reason, boolean _) -> report(path, reason);
            case ParsedLine.NoRequest _ -> {}
        }
    }

    private void report(Path path, String reason) {
        lastReason = reason;
        if (++misfits <= MAX_REPORTED_LINES) {
            LOG.warn("{}, line {}: {}", path, lines, reason);
        }
    }
}
