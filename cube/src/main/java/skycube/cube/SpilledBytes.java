package skycube.cube;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * The mapped bytes of a {@link Slab} that has spilled, with a checksum on the heap for each page. The operating system writes such pages
 * to the disk and reads them back without a sign, so damage to the disk would otherwise change keys and totals.
 *
 * <p>Each write updates its page's checksum by a difference, so damage stays visible after a write. A page is noted as used after each
 * access, and {@link SpillChecks} has it checked before any result leaves the process. It is also checked when it is first noted, so that
 * damage seldom reaches a computation at all. One thread may write at a time, while others read.
 */
public final class SpilledBytes {
    private static final int PAGE_BITS = 12;
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED;
    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

    private final MemorySegment segment;
    /** By page, the round in which it was last checked. */
    private final int[] checkedIn;
    /** Two for each page: its checksum, and a counter that is odd while the page is being written. */
    private final long[] states;
    /** A bit for each page that has been used since {@link #takeCheckOfUsedPages}. It changes only under this object's lock. */
    private final long[] used;

    private boolean isListed;

    /** @param zeroed mapped bytes that are all 0 */
    public SpilledBytes(MemorySegment zeroed) {
        segment = zeroed;
        checkedIn = new int[pageOf(zeroed.byteSize()) + 1];
        states = new long[2 * checkedIn.length];
        used = new long[Math.ceilDiv(checkedIn.length, Long.SIZE)];
        Arrays.fill(checkedIn, SpillChecks.round());
    }

    /** @param mapped bytes that equal the original. They are not read, so their pages stay out of memory. */
    SpilledBytes(MemorySegment mapped, MemorySegment original) {
        this(mapped);
        for (int page = 0; page < checkedIn.length; page++) {
            states[2 * page] = checksum(original, startOf(page), startOf(page + 1));
        }
    }

    long size() {
        return segment.byteSize();
    }

    public long heapBytes() {
        return (long) checkedIn.length * (Integer.BYTES + 2 * Long.BYTES) + (long) used.length * Long.BYTES;
    }

    /** All the bytes. The caller passes each range to {@link #noteUse} once it has read it. */
    MemorySegment unchecked() {
        return segment;
    }

    void noteUse(long from, long to) {
        for (int page = pageOf(from); startOf(page) < to; page++) {
            noteUse(page);
        }
    }

    /** A copy of that range, whose pages are checked at once, even if they have been in this round. It suits few and large reads. */
    public byte[] checkedCopy(long from, long to) {
        byte[] copy = segment.asSlice(from, to - from).toArray(ValueLayout.JAVA_BYTE);
        for (int page = pageOf(from); startOf(page) < to; page++) {
            checkAnew(page);
        }
        return copy;
    }

    long word(long index) {
        long word = segment.getAtIndex(WORD, index);
        noteUse(pageOf(index << 3));
        return word;
    }

    public void setWord(long index, long value) {
        int page = pageOf(index << 3);
        long before = segment.getAtIndex(WORD, index);
        beginWrite(page);
        segment.setAtIndex(WORD, index, value);
        endWrite(page, term(index, value) - term(index, before));
    }

    public void write(long at, MemorySegment source, long from, long length) {
        // A copy that failed between beginWrite and endWrite would keep every later check of its page waiting.
        Objects.checkFromIndexSize(at, length, size());
        Objects.checkFromIndexSize(from, length, source.byteSize());
        for (long start = at, end; start < at + length; start = end) {
            int page = pageOf(start);
            end = Math.min(at + length, startOf(page + 1));
            long before = checksum(segment, start, end);
            beginWrite(page);
            MemorySegment.copy(source, from + start - at, segment, start, end - start);
            endWrite(page, checksum(segment, start, end) - before);
        }
    }

    /** Forgets which pages have been used, and returns the work of checking them. */
    synchronized Runnable takeCheckOfUsedPages() {
        BitSet pages = BitSet.valueOf(used);
        Arrays.fill(used, 0);
        isListed = false;
        VarHandle.fullFence();
        return () -> pages.stream().forEach(this::checkUnlessDoneInRound);
    }

    private void beginWrite(int page) {
        LONGS.setOpaque(states, 2 * page + 1, states[2 * page + 1] | 1);
        VarHandle.storeStoreFence();
    }

    private void endWrite(int page, long change) {
        states[2 * page] += change;
        LONGS.setRelease(states, 2 * page + 1, states[2 * page + 1] + 1);
        noteUse(page);
    }

    /** The fence keeps the caller's read before the test. So a bit that is found set will be taken, and its page checked, after that read. */
    private void noteUse(int page) {
        VarHandle.loadLoadFence();
        if (((long) LONGS.getOpaque(used, page >>> 6) & 1L << page) == 0) {
            noteFirstUse(page);
        }
    }

    private void noteFirstUse(int page) {
        checkUnlessDoneInRound(page);
        synchronized (this) {
            isListed = isListed || SpillChecks.listAsUsed(this);
            LONGS.setRelease(used, page >>> 6, used[page >>> 6] | 1L << page);
        }
    }

    private void checkUnlessDoneInRound(int page) {
        if (checkedIn[page] != SpillChecks.round()) {
            checkAnew(page);
        }
    }

    /** A difference proves nothing if another thread has written to the page meanwhile, so the check is then repeated. */
    private void checkAnew(int page) {
        int round = SpillChecks.round();
        while (true) {
            long writes = (long) LONGS.getAcquire(states, 2 * page + 1);
            long expected = states[2 * page];
            long found = checksum(segment, startOf(page), startOf(page + 1));
            VarHandle.loadLoadFence();
            if (found == expected) {
                checkedIn[page] = round;
                return;
            }
            if (writes % 2 == 0 && writes == (long) LONGS.getAcquire(states, 2 * page + 1)) {
                throw SpillChecks.reported(new CorruptException(
                        "the disk has changed page %d of a spill file: expected the checksum %x, found %x"
                                .formatted(page, expected, found)));
            }
            Thread.yield();
        }
    }

    /** The sum over the words that have a byte in that range. */
    private static long checksum(MemorySegment bytes, long from, long to) {
        long wholeWords = bytes.byteSize() >>> 3;
        long end = Math.min(wholeWords, (to + 7) >>> 3);
        long sum = 0;
        for (long index = from >>> 3; index < end; index++) {
            sum += term(index, bytes.getAtIndex(WORD, index));
        }
        long rest = 0;
        for (long at = wholeWords << 3; to > wholeWords << 3 && at < bytes.byteSize(); at++) {
            rest = rest << 8 | Byte.toUnsignedLong(bytes.get(ValueLayout.JAVA_BYTE, at));
        }
        return sum + term(wholeWords, rest);
    }

    /** It is 0 for a word that is 0, and differs for any two words at one index. So a change within one word is always noticed. */
    private static long term(long index, long word) {
        long product = (word ^ word >>> 32) * ((2 * index + 1) * 0x9E3779B97F4A7C15L);
        return product ^ product >>> 32;
    }

    private static int pageOf(long at) {
        return (int) (at >>> PAGE_BITS);
    }

    private static long startOf(int page) {
        return (long) page << PAGE_BITS;
    }
}
