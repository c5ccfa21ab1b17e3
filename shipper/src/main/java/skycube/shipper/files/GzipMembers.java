package skycube.shipper.files;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;
import skycube.formats.LineBoundaries;

/**
 * The text of a gzip file, member by member. A server that compresses its log adds a member at each flush. So reading can begin at
 * any member, and go on at the next one after a write that a full disk or a power cut has torn.
 *
 * <p>A torn member runs into its successor, which then decodes to plausible lines that nobody wrote. Hence a member is checked before any of
 * it is given out, and a torn one gives only the whole lines of its own bytes. Those do not change when the file grows.
 */
final class GzipMembers extends InputStream {
    /** A larger member is no flush but an archive, and is given out as it is decoded. */
    private static final int MAX_CHECKED_BYTES = 4 << 20;

    private static final int INDEX_SPACING_BYTES = 256 << 10;
    private static final byte[] MAGIC = {0x1f, (byte) 0x8b, 8};

    /** What is known of a file, which stays true as it grows. */
    static final class Index {
        /** For some offsets in the text, the offset in the file of the member that begins there. */
        private final NavigableMap<Long, Long> members = new TreeMap<>(Map.of(0L, 0L));
        /** Where each run of bytes begins that is no sound member and that a sound member follows. */
        private final TreeMap<Long, String> tears = new TreeMap<>();

        /** The last offset in the text, up to that one, at which reading can begin. */
        long startFor(long offset) {
            return members.floorKey(offset);
        }

        List<String> tears() {
            return List.copyOf(tears.values());
        }
    }

    private final LogContent file;
    private final Index index;
    private final ContentStream raw;
    private InputStream checked = InputStream.nullInputStream();
    /** The rest of a member that is too large to check first. */
    private @Nullable GzipCompressorInputStream unchecked;

    private long memberStart;
    private long position;

    /** Where the bytes begin after which no sound member has come yet, or -1. */
    private long tornAt = -1;

    /** @param start an offset that {@link Index#startFor} gave */
    GzipMembers(LogContent file, Index index, long start) {
        this.file = file;
        this.index = index;
        this.raw = new ContentStream(file);
        raw.seek(requireNonNull(index.members.get(start)));
        position = start;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    /** @throws IOException at the end of the text, if the file does not end with a sound member */
    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count;
        while ((count = checked.read(buffer, offset, length)) < 0) {
            if (!decodeMore()) {
                return -1;
            }
        }
        position += count;

        return count;
    }

    @Override
    public void close() throws IOException {
        if (unchecked != null) {
            unchecked.close();
        }
        unchecked = null;
    }

    private boolean decodeMore() throws IOException {
        if (unchecked == null && !beginMember()) {
            return false;
        }
        boolean isFirstPart = unchecked == null;
        long soundUntil = isFirstPart ? memberStart : Math.max(memberStart, raw.position() - ContentStream.KEPT_BYTES);
        var text = new ByteArrayOutputStream();
        try {
            unchecked = unchecked == null ? new GzipCompressorInputStream(raw) : unchecked;
            if (decode(unchecked, text)) {
                close();
                noteSoundMember();
            }
            checked = new ByteArrayInputStream(text.toByteArray());
        } catch (IOException e) {
            close();
            skipTornMember(
                    nextHeaderAfter(soundUntil),
                    isFirstPart,
                    e instanceof EOFException ? text.toByteArray() : new byte[0]);
        }
        return true;
    }

    private boolean beginMember() throws IOException {
        memberStart = raw.position();
        if (tornAt < 0 && position - index.startFor(position) >= INDEX_SPACING_BYTES) {
            index.members.put(position, memberStart);
        }
        if (raw.isAtEnd() && tornAt >= 0) {
            throw new IOException("no sound gzip data follows byte " + tornAt);
        }
        return !raw.isAtEnd();
    }

    private void noteSoundMember() {
        if (tornAt >= 0) {
            index.tears.put(tornAt, "bytes %d to %d".formatted(tornAt, memberStart));
        }
        tornAt = -1;
    }

    /** @param cutShort what a large member gave before the file ended */
    private void skipTornMember(long next, boolean isSmall, byte[] cutShort) throws IOException {
        tornAt = tornAt < 0 ? memberStart : tornAt;

        raw.seek(next);
        byte[] text = isSmall ? salvage(next) : raw.isAtEnd() ? cutShort : new byte[0];
        text = Arrays.copyOf(text, LineBoundaries.wholeLength(text));
        // A line that the tear has cut must not run into the next member's first.
        checked = new ByteArrayInputStream(text.length == 0 && !raw.isAtEnd() ? new byte[] {'\n'} : text);
    }

    /**
     * What the member's own bytes give, less the zeros that a power cut leaves. It is nothing if they are garbled and
     * not just cut short.
     */
    private byte[] salvage(long end) throws IOException {
        byte[] bytes = file.read(memberStart, (int) Math.min(end - memberStart, MAX_CHECKED_BYTES));
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        var text = new ByteArrayOutputStream();
        try (var member = new GzipCompressorInputStream(new ByteArrayInputStream(bytes, 0, length))) {
            decode(member, text);
        } catch (IOException e) {
            return e instanceof EOFException ? text.toByteArray() : new byte[0];
        }
        return text.toByteArray();
    }

    /** Returns whether the member has ended, with the right checksum. */
    private static boolean decode(GzipCompressorInputStream member, ByteArrayOutputStream text) throws IOException {
        byte[] buffer = new byte[16 << 10];
        while (text.size() < MAX_CHECKED_BYTES) {
            long before = member.getBytesRead();
            try {
                if (member.read(buffer) < 0) {
                    return true;
                }
            } finally {
                text.write(
                        buffer, 0, (int) (member.getBytesRead() - before)); // A read that fails may have filled a part.
            }
        }
        return false;
    }

    /** Gives the end of the file if there is none. A header's fourth byte has three flags that are never set. */
    private long nextHeaderAfter(long offset) throws IOException {
        raw.seek(offset + 1);
        int matched = 0;
        for (int next = raw.read(); next >= 0; next = raw.read()) {
            if (matched == MAGIC.length && next < 0x20 && next != MAGIC[0]) {
                return raw.position() - MAGIC.length - 1;
            }
            matched = matched < MAGIC.length && (byte) next == MAGIC[matched] ? matched + 1 : next == MAGIC[0] ? 1 : 0;
        }
        return raw.position();
    }
}
