package skycube.site.log.store;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.BatchCodec;
import skycube.cube.PositionedBatch;

/** One batch of a plain segment file. */
record PlainBatch(SegmentFile file, long plainStart, BatchHeader header) implements SegmentSection {
    static PlainBatch read(SegmentFile file, long offset) throws IOException {
        BatchHeader header = BatchHeader.read(file.read(offset, BatchHeader.HEAD_BYTES))
                .orElseThrow(() -> file.flaw(offset, "a head that fits its checksum"));
        return new PlainBatch(file, offset, header);
    }

    @Override
    public long plainEnd() {
        return plainStart + header.bytes();
    }

    @Override
    public List<BatchHeader> headers() {
        return List.of(header);
    }

    @Override
    public Stream<PositionedBatch> records(SegmentScanRequest scan) throws IOException {
        return scan.wants(header, plainStart)
                ? header.bookedIfIn(scan.span(), BatchCodec.decodeOnDemand(scan.schema(), encoded())).stream()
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
        return file.read(plainStart + BatchHeader.HEAD_BYTES, header.batchBytes(), header.batchChecksum());
    }
}
