package skycube.site;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The copies that a site's nodes have of one file, each of which may be damaged. It recovers a checksummed part of the file unless the
 * copies are all damaged in the same place, and needs no knowledge of the file's format. One thread makes the calls.
 */
public final class FileCopies {
    /** A pair of copies gives 2^6 mixtures. So a wrong one passes a checksum of 32 bits about once in twenty million damaged parts. */
    private static final int MAX_STRETCHES = 6;

    /** One node's copy. */
    public interface Copy {
        /** Some bytes from that offset on, and none only at the file's end. */
        byte[] chunkAt(long offset) throws IOException;
    }

    /** Bytes that two copies have alike, between two in which they differ. */
    private record Gap(int start, int length) {}

    private final List<ChunkCache> copies;

    /** @param copies each is read only where those before it are unsound */
    public FileCopies(List<Copy> copies) {
        this.copies = copies.stream().map(ChunkCache::new).toList();
    }

    /** That range from the first copy in which it passes the check, or else put together from several. */
    public Optional<byte[]> recover(long offset, int length, Predicate<byte[]> isSound) {
        var versions = new ArrayList<byte[]>();
        for (ChunkCache copy : copies) {
            Optional<byte[]> version = copy.read(offset, length);
            if (version.filter(isSound).isPresent()) {
                return version;
            }
            version.ifPresent(versions::add);
        }
        if (versions.size() == 3
                && Optional.of(majorityOf(versions)).filter(isSound).orElse(null) instanceof byte[] bytes) {
            return Optional.of(bytes);
        }
        for (int second = 1; second < versions.size(); second++) {
            for (int first = 0; first < second; first++) {
                Optional<byte[]> mixture = mixturesOf(versions.get(first), versions.get(second))
                        .filter(isSound)
                        .findFirst();
                if (mixture.isPresent()) {
                    return mixture;
                }
            }
        }
        return Optional.empty();
    }

    private static byte[] majorityOf(List<byte[]> three) {
        byte[] bytes = three.get(0).clone();
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = bytes[at] == three.get(1)[at] ? bytes[at] : three.get(2)[at];
        }
        return bytes;
    }

    /** Cuts both into stretches, and gives each way to take some stretches from the one and the rest from the other. */
    private static Stream<byte[]> mixturesOf(byte[] one, byte[] other) {
        int[] cuts = IntStream.concat(
                        longestGaps(one, other).stream().mapToInt(Gap::start), IntStream.of(0, one.length))
                .sorted()
                .toArray();
        int stretches = cuts.length - 1;
        return IntStream.range(1, (1 << stretches) - 1).mapToObj(fromOther -> {
            byte[] mixture = one.clone();
            for (int stretch = 0; stretch < stretches; stretch++) {
                if ((fromOther >> stretch & 1) != 0) {
                    System.arraycopy(other, cuts[stretch], mixture, cuts[stretch], cuts[stretch + 1] - cuts[stretch]);
                }
            }
            return mixture;
        });
    }

    /** Short gaps lie within one damaged place, where some bytes are right by chance. */
    private static List<Gap> longestGaps(byte[] one, byte[] other) {
        var gaps = new ArrayList<Gap>();
        for (int start = Arrays.mismatch(one, other) + 1, length;
                (length = Arrays.mismatch(one, start, one.length, other, start, other.length)) >= 0;
                start += length + 1) {
            gaps.add(new Gap(start, length));
            if (gaps.size() == MAX_STRETCHES) {
                gaps.remove(
                        gaps.stream().min(Comparator.comparingInt(Gap::length)).orElseThrow());
            }
        }
        return gaps;
    }

    /** Keeps the last chunk of a copy, since most parts are far shorter than a chunk, and are read in order. */
    private static final class ChunkCache {
        private final Copy copy;
        private long start;
        private byte[] chunk = new byte[0];

        ChunkCache(Copy copy) {
            this.copy = copy;
        }

        /** Empty if the copy is too short, or cannot be read there. */
        Optional<byte[]> read(long offset, int length) {
            var bytes = new byte[length];
            for (int filled = 0; filled < length; ) {
                long at = offset + filled;
                if ((at < start || at >= start + chunk.length) && !fetch(at)) {
                    return Optional.empty();
                }
                int count = (int) Math.min(length - filled, start + chunk.length - at);
                System.arraycopy(chunk, (int) (at - start), bytes, filled, count);
                filled += count;
            }
            return Optional.of(bytes);
        }

        private boolean fetch(long offset) {
            try {
                chunk = copy.chunkAt(offset);
                start = offset;
                return chunk.length > 0;
            } catch (IOException _) {
                return false;
            }
        }
    }
}
