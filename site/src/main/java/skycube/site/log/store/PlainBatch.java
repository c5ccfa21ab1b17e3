package skycube.site.log.store;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.BatchCodec;
import skycube.cube.Booked;

/** One batch of a plain segment file. */
record PlainBatch(SegmentFile file, long plainStart, BatchFrame frame) implements Section {
    static PlainBatch read(SegmentFile file, long offset) throws IOException {
        BatchFrame frame = BatchFrame.read(file.read(offset, BatchFrame.HEAD_BYTES))
                .orElseThrow(() -> file.flaw(offset, "a head that fits its checksum"));
        return new PlainBatch(file, offset, frame);
    }

    @Override
    public long plainEnd() {
        return plainStart + frame.bytes();
    }

    @Override
    public List<BatchFrame> frames() {
        return List.of(frame);
    }

    @Override
    public Stream<Booked> records(SegmentScan scan) throws IOException {
        return scan.wants(frame, plainStart)
                ? frame.bookedIfIn(scan.span(), BatchCodec.decodeOnDemand(scan.schema(), encoded())).stream()
                : Stream.empty();
    }

    @Override
    public void verify() throws IOException {
        var _ = encoded();
    }

    @Override
    public PlainBatch next() throws IOException {
        return read(file, plainEnd());
    }

    byte[] encoded() throws IOException {
        return file.read(plainStart + BatchFrame.HEAD_BYTES, frame.batchBytes(), frame.batchChecksum());
    }
}
