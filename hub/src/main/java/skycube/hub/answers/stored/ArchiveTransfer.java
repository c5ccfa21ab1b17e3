package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.hub.model.Store;

/**
 * Hands {@link Archive}s from one hub's disk to the other's as they are, so that neither decodes a row. An hour's {@link SiteLists} cross
 * first, once for all plans.
 *
 * <pre>
 * lists    each list's bytes
 * archive  whether the hour has a further one; a list of this one; its ranges; its blocks; for each window a {@link DerivedResultStore#export}
 * </pre>
 */
public record ArchiveTransfer(Store store, FinalAnswerStore finals) {
    /** What is larger than this does not cross, and its windows are then copied singly. */
    private static final int MAX_BYTES = 32 << 20;

    /** @param windows those whose finals this hub has gained */
    public record Adoption(List<Span> windows, boolean hasNext) {}

    public byte[] exportSiteLists(long hour) {
        var out = new ByteWriter();
        store.scan(FinalKeys.ofPlan(hour, FinalKeys.NO_PLAN).toArray(), (_, list) -> {
            if (out.size() < MAX_BYTES) {
                out.bytes(list);
            }
        });
        return out.toArray();
    }

    public void adoptSiteLists(long hour, byte[] exported) {
        var changes = new ArrayList<Store.Change>();
        for (var in = new ByteReader(exported); in.remaining() > 0; ) {
            byte[] list = in.bytes();
            byte[] key = FinalKeys.siteList(hour, Digest.of(list));
            if (store.get(key) == null) {
                changes.add(new Store.Put(key, list));
            }
        }
        if (!changes.isEmpty()) {
            finals.expiry().write(hour, changes);
        }
    }

    /** How many archives this hub has of the plan in that hour. A copy that was broken off goes on after those. */
    public int count(long hour, long plan) {
        return finals.archives().of(Archive.Series.own(hour, plan)).size();
    }

    /** The plan's archive with that number in the hour. It is empty if there is none. */
    public byte[] export(long hour, long plan, int number) {
        List<Archive> all = finals.archives().of(Archive.Series.own(hour, plan));
        if (number >= all.size()) {
            return new byte[0];
        }
        Archive archive = all.get(number);
        var out = new ByteWriter().flag(number + 1 < all.size()).bytes(Archive.toBytes(List.of(archive)));
        try {
            IntStream.range(FinalKeys.RANGES, archive.blocks())
                    .forEach(block -> out.bytes(finals.archives().bytesOf(archive, block)));
        } catch (ExpiredFinalException _) {
            return new byte[0];
        }
        for (Span window : archive.windows()) {
            if (out.bytes(finals.derived().export(plan, window)).size() > MAX_BYTES) {
                return new byte[0];
            }
        }
        return out.toArray();
    }

    /**
     * Stores that {@link #export} in one write, which the caller syncs. It takes nothing unless this hub has neither a final nor a verdict on
     * any of the windows, and each passes the test.
     *
     * @param isWanted tests a window and its heading
     * @throws CorruptException if the bytes are no export. Nothing is stored then
     */
    public Adoption adopt(long hour, long plan, byte[] exported, BiPredicate<Span, byte[]> isWanted) {
        var in = new ByteReader(exported);
        boolean hasNext = in.flag();
        Archive archive = Archive.listOf(Archive.Series.own(hour, plan), in.bytes()).stream()
                .findFirst()
                .orElseThrow(() -> new CorruptException("a copy of an archive lists no archive"));
        byte[] ranges = in.bytes();
        List<byte[]> blocks =
                IntStream.range(0, archive.blocks()).mapToObj(_ -> in.bytes()).toList();
        List<Store.Change> derived = archive.windows().stream()
                .<Store.Change>flatMap(window -> DerivedResultStore.adoptionOf(plan, window, in.bytes()).stream())
                .toList();
        synchronized (finals.expiry()) {
            if (expanded(archive, archive.summary()).isEmpty()
                    || !archive.windows().stream()
                            .allMatch(window -> isUntouched(plan, window)
                                    && expanded(archive, archive.headingOf(window))
                                            .filter(heading -> isWanted.test(window, heading))
                                            .isPresent())) {
                return new Adoption(List.of(), hasNext);
            }
            var changes = new ArrayList<>(finals.archives().adding(archive, blocks, ranges));
            changes.addAll(derived);
            finals.expiry().write(hour, changes);
        }
        return new Adoption(archive.windows(), hasNext);
    }

    private Optional<byte[]> expanded(Archive archive, Archive.ShortHeading heading) {
        return Optional.ofNullable(finals.siteLists().expand(archive.series().hour(), heading.bytes()));
    }

    /** A single part would be read in place of the archive's, which may be cut at other rows. */
    private boolean isUntouched(long plan, Span window) {
        byte[] prefix = FinalKeys.ofWindow(plan, window).toArray();
        return store.firstKeyFrom(prefix, prefix) == null && !finals.has(plan, window);
    }
}
