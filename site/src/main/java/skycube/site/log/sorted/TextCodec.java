package skycube.site.log.sorted;

import java.nio.charset.StandardCharsets;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.PooledZstd;

/**
 * Codes a text column of one block at a time. Each block has its own dictionary, in the order of first use.
 *
 * <pre>
 * entries  their count, the length of all, and the length of one zstd frame. That holds each entry, followed by the byte FE.
 * uses     by {@link NumberCodec}, for each record: 0 for the entry of the record before, 1 for the next new one, or else 2 + the entry
 * </pre>
 */
final class TextCodec {
    /** It is no part of UTF-8, nor of null. Unlike a length, it joins the end of one text and the start of the next into one match. */
    private static final byte END_OF_ENTRY = (byte) 0xfe;

    private static final int SAME = 0;
    private static final int NEW = 1;
    private static final int EARLIER = 2;

    private final Batch.Texts source;
    /** By the source's entry, its number among all that have been written, from 1. */
    private final int[] writtenAs;

    private int written;
    /** Summing a byte of each entry into this has the processor fetch them side by side. */
    @SuppressWarnings("unused")
    private int fetched;

    TextCodec(Batch.Texts source) {
        this.source = source;
        writtenAs = new int[source.entries()];
    }

    /** Writes those records of the source. */
    void write(int[] records, ByteWriter out) {
        long[] uses = new long[records.length];
        for (int i = 0; i < records.length; i++) {
            uses[i] = source.codes()[records[i]];
        }
        int first = written + 1;
        int[] entries = new int[records.length];
        for (int i = 0, before = -1; i < uses.length; i++) {
            int entry = (int) uses[i];
            if (entry == before) {
                uses[i] = SAME;
            } else if (writtenAs[entry] >= first) {
                uses[i] = EARLIER + writtenAs[entry] - first;
            } else {
                uses[i] = NEW;
                writtenAs[entry] = ++written;
                entries[written - first] = entry;
            }
            before = entry;
        }
        writeEntries(entries, written + 1 - first, out);
        NumberCodec.write(uses, uses.length, out);
    }

    /**
     * A column whose entries have been decompressed.
     *
     * @param searchable the same bytes, since Java searches only a string with vector instructions
     * @param uses the rest of the column
     */
    record Dictionary(int entries, byte[] ended, String searchable, ByteReader uses) {
        /** Call it once. */
        Batch.Texts texts(int size) {
            int[] offsets = new int[entries + 1];
            byte[] bytes = new byte[ended.length];
            for (int entry = 0; entry < entries; entry++) {
                int from = offsets[entry] + entry;
                offsets[entry + 1] = searchable.indexOf(END_OF_ENTRY & 0xff, from) - entry;
                System.arraycopy(ended, from, bytes, offsets[entry], offsets[entry + 1] - offsets[entry]);
            }
            return new Batch.Texts(entries, bytes, offsets, codesOf(NumberCodec.read(size, uses)));
        }
    }

    static Dictionary read(int size, ByteReader in) {
        int entries = in.below(size + 1);
        int length = in.below(Integer.MAX_VALUE);
        byte[] frame = in.bytes();
        byte[] ended = PooledZstd.decompress(frame, 0, frame.length, length);
        return new Dictionary(entries, ended, new String(ended, StandardCharsets.ISO_8859_1), in);
    }

    private void writeEntries(int[] entries, int count, ByteWriter out) {
        int[] offsets = source.offsets();
        int length = count;
        for (int i = 0; i < count; i++) {
            length += offsets[entries[i] + 1] - offsets[entries[i]];
        }
        for (int i = 0; i < count && length > count; i++) {
            fetched += source.bytes()[Math.max(0, offsets[entries[i] + 1] - 1)];
        }
        byte[] bytes = new byte[length];
        for (int i = 0, at = 0; i < count; i++) {
            int entryBytes = offsets[entries[i] + 1] - offsets[entries[i]];
            System.arraycopy(source.bytes(), offsets[entries[i]], bytes, at, entryBytes);
            at += entryBytes;
            bytes[at++] = END_OF_ENTRY;
        }
        out.varint(count).varint(length).bytes(PooledZstd.compress(bytes, 0, length));
    }

    private static int[] codesOf(long[] uses) {
        int[] codes = new int[uses.length];
        for (int record = 0, code = 0, unused = 0; record < uses.length; record++) {
            int use = (int) uses[record];
            code = use == SAME ? code : use == NEW ? unused : use - EARLIER;
            unused += use == NEW ? 1 : 0;
            codes[record] = code;
        }
        return codes;
    }
}
