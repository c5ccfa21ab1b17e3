package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.hub.model.Store;

/**
 * Stores each list of sites once. The finals of one window nearly all cover the same sites up to the same positions, and with 300 sites that
 * list is larger than most answers. A <em>short heading</em> names its list by a digest, and the list expires with the hour.
 *
 * <pre>
 * short heading  0x80 0x00, with which no varint begins; the digest; the heading without its sites
 * </pre>
 */
record SiteLists(Store store) {
    private static final byte[] MARK = {(byte) 0x80, 0};

    /** Adds the list to those changes if it is new. The heading stays as it is if another list has the same digest. */
    byte[] shorten(long hour, byte[] heading, List<Store.Change> changes) {
        if (isShort(heading)) {
            return heading;
        }
        var in = new ByteReader(heading);
        long rows = in.varint();
        long fleetVersion = in.varint();
        int from = heading.length - in.remaining();
        var _ = FinalStorageFormat.readSites(in);
        byte[] list = Arrays.copyOfRange(heading, from, heading.length - in.remaining());
        long digest = Digest.of(list);
        byte[] key = FinalKeys.siteList(hour, digest);
        byte[] known = store.get(key);
        if (known == null) {
            changes.add(new Store.Put(key, list));
        } else if (!Arrays.equals(known, list)) {
            return heading;
        }
        var out = new ByteWriter()
                .raw(MARK, 0, MARK.length)
                .fixed(digest)
                .varint(rows)
                .varint(fleetVersion);
        return out.raw(heading, heading.length - in.remaining(), in.remaining()).toArray();
    }

    /** Those changes with short headings, behind the lists that these need. */
    List<Store.Change> shorten(long hour, List<Store.Change> changes) {
        var shortened = new ArrayList<Store.Change>();
        for (Store.Change change : changes) {
            shortened.add(
                    change instanceof Store.Put(byte[] key, byte[] value) && isOfHeading(key)
                            ? new Store.Put(key, shorten(hour, value, shortened))
                            : change);
        }
        return shortened;
    }

    /** The whole heading, from either form. It is null if the hour has just expired. */
    byte @Nullable [] expand(long hour, byte[] stored) {
        if (!isShort(stored)) {
            return stored;
        }
        var in = new ByteReader(stored);
        in.skip(MARK.length);
        byte[] list = store.get(FinalKeys.siteList(hour, in.fixed()));
        return list == null ? null : withSites(list, stored);
    }

    /** A heading for a caller that needs no sites. It reads nothing. */
    byte[] withoutSites(byte[] stored) {
        return isShort(stored) ? withSites(new byte[1], stored) : stored;
    }

    private static byte[] withSites(byte[] list, byte[] stored) {
        var in = new ByteReader(stored);
        in.skip(MARK.length + Long.BYTES);
        return new ByteWriter(list.length + stored.length)
                .varint(in.varint())
                .varint(in.varint())
                .raw(list, 0, list.length)
                .raw(stored, stored.length - in.remaining(), in.remaining())
                .toArray();
    }

    private static boolean isOfHeading(byte[] key) {
        return FinalKeys.windowIn(key)
                .filter(it -> it.part() == FinalKeys.HEADING)
                .isPresent();
    }

    private static boolean isShort(byte[] heading) {
        return heading.length > MARK.length && Arrays.equals(heading, 0, MARK.length, MARK, 0, MARK.length);
    }
}
