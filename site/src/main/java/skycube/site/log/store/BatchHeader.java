package skycube.site.log.store;

import java.nio.ByteBuffer;
import java.util.Optional;
import skycube.cube.Batch;
import skycube.cube.FileOperations;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.site.log.state.BatchSlices;

/**
 * What precedes each batch in a plain segment file. Numbers are big-endian, and checksums are CRC-32C.
 *
 * <pre>
 * file   "SKYREC" 0 1 frame*                       the last two bytes are the version
 * frame  position:8 sealedBefore:8 firstSlice:8 lastSlice:8 late:4 batchBytes:4 batchChecksum:4 headChecksum:4 batch
 * </pre>
 *
 * The head has a checksum of its own, so that a reader can skip batches safely. The batch is {@link BatchCodec}'s.
 */
record BatchHeader(
        long position,
        long sealedBefore,
        long firstSlice,
        long lastSlice,
        int late,
        int batchBytes,
        int batchChecksum) {
    static final byte[] FILE_HEAD = {'S', 'K', 'Y', 'R', 'E', 'C', 0, 1};
    static final int HEAD_BYTES = 48;

    static BatchHeader of(PositionedBatch booked, BatchSlices batchSlices, byte[] encoded) {
        long[] slices = batchSlices.slices();
        return new BatchHeader(
                booked.position(),
                booked.sealedBefore(),
                slices[0],
                slices[slices.length - 1],
                batchSlices.late(),
                encoded.length,
                FileOperations.checksum(encoded, 0, encoded.length));
    }

    /** Empty if the bytes are damaged. */
    static Optional<BatchHeader> read(byte[] head) {
        var in = ByteBuffer.wrap(head);
        if (in.getInt(HEAD_BYTES - 4) != FileOperations.checksum(head, 0, HEAD_BYTES - 4)) {
            return Optional.empty();
        }
        return Optional.of(new BatchHeader(
                in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getInt(), in.getInt(), in.getInt()));
    }

    byte[] head() {
        var out = ByteBuffer.allocate(HEAD_BYTES);
        out.putLong(position).putLong(sealedBefore).putLong(firstSlice).putLong(lastSlice);
        out.putInt(late).putInt(batchBytes).putInt(batchChecksum);
        return out.putInt(FileOperations.checksum(out.array(), 0, HEAD_BYTES - 4))
                .array();
    }

    long bytes() {
        return (long) HEAD_BYTES + batchBytes;
    }

    boolean mayTouch(Span span) {
        return firstSlice < span.end() && lastSlice >= span.start();
    }

    /** Its batch at its place in the log, if a record of that is booked in the span. */
    Optional<PositionedBatch> bookedIfIn(Span span, Batch batch) {
        return Optional.of(new PositionedBatch(position, sealedBefore, batch))
                .filter(booked ->
                        span.contains(firstSlice) || BatchSlices.of(booked).touches(span));
    }

    /** Extends a digest of the frames before this one, which tells a file from a sound one of another history. */
    long extend(long digest) {
        return ((digest * 31 + position) * 31 + sealedBefore) * 0x9e3779b97f4a7c15L + batchChecksum;
    }
}
