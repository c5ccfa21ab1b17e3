package skycube.site.log.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.site.FileCopies;
import skycube.site.log.store.SortedGroupHeader.Extent;

/**
 * Makes one sound segment file out of copies that are each damaged in another place. It goes through a draft part by part, and rewrites
 * each with bytes that fit the part's checksum. Only copies of the draft's own form, plain or sorted, can contribute.
 */
final class SegmentPatcher {
    private final RandomAccessFile draft;
    private final FileCopies copies;
    private final SegmentIndex.Content content;

    private SegmentPatcher(RandomAccessFile draft, FileCopies copies, SegmentIndex.Content content) {
        this.draft = draft;
        this.copies = copies;
        this.content = content;
    }

    /** Returns whether the draft is sound now, by the same check of the whole file that any copy must pass. */
    static boolean patch(Path draft, SegmentIndex.Content content, List<FileCopies.Copy> others) throws IOException {
        var copies = new FileCopies(
                Stream.concat(Stream.of(copyIn(draft)), others.stream()).toList());
        try (var file = new RandomAccessFile(draft.toFile(), "rw")) {
            new SegmentPatcher(file, copies, content).patchAll();
        } catch (CorruptException _) {
            return false;
        }
        return SegmentFile.isSound(draft, content);
    }

    static FileCopies.Copy copyIn(Path file) {
        return offset -> FileOperations.read(file, offset, SegmentRepairer.CHUNK_BYTES);
    }

    private void patchAll() throws IOException {
        byte[] head = patchPart(
                0,
                BatchHeader.FILE_HEAD.length,
                bytes -> Arrays.equals(bytes, BatchHeader.FILE_HEAD) || SegmentFile.beginsSorted(bytes));
        if (SegmentFile.beginsSorted(head)) {
            patchGroups(head.length);
        } else {
            patchBatches(head.length);
        }
    }

    private void patchBatches(long first) throws IOException {
        for (long offset = first; offset < content.length(); ) {
            BatchHeader header = BatchHeader.read(patchPart(
                            offset,
                            BatchHeader.HEAD_BYTES,
                            bytes -> BatchHeader.read(bytes).isPresent()))
                    .orElseThrow();
            patchPart(offset + BatchHeader.HEAD_BYTES, header.batchBytes(), hasChecksum(header.batchChecksum()));
            offset += header.bytes();
        }
    }

    /** A group's lead has no checksum of its own. It is sound if it leads to a sound head. */
    private void patchGroups(long first) throws IOException {
        for (long offset = first, plainOffset = first; plainOffset < content.length(); ) {
            long headStart = offset + SortedBatchGroup.LEAD_BYTES;
            byte[] lead = patchPart(
                    offset,
                    SortedBatchGroup.LEAD_BYTES,
                    bytes -> headAt(headStart, bytes).isPresent());
            byte[] head = write(headStart, headAt(headStart, lead));
            var group = SortedGroupHeader.decode(head);
            long bodyStart = headStart + head.length;
            for (Extent extent : group.extents()) {
                patchPart(bodyStart + extent.offset(), extent.length(), hasChecksum(extent.checksum()));
            }
            offset = bodyStart + group.bodyBytes();
            plainOffset += group.plainBytes();
        }
    }

    private Optional<byte[]> headAt(long offset, byte[] lead) {
        var in = ByteBuffer.wrap(lead);
        int length = in.getInt();
        return length > 0 && length < content.length()
                ? copies.recover(offset, length, hasChecksum(in.getInt()))
                : Optional.empty();
    }

    private byte[] patchPart(long offset, int length, Predicate<byte[]> isSound) throws IOException {
        return write(offset, copies.recover(offset, length, isSound));
    }

    private byte[] write(long offset, Optional<byte[]> recovered) throws IOException {
        byte[] bytes = recovered.orElseThrow(() -> new CorruptException("no copy is sound at byte " + offset));
        draft.seek(offset);
        draft.write(bytes);
        return bytes;
    }

    private static Predicate<byte[]> hasChecksum(int checksum) {
        return bytes -> FileOperations.checksum(bytes, 0, bytes.length) == checksum;
    }
}
