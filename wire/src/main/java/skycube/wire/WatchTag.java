package skycube.wire;

/**
 * Names, in three bytes, what a reader needs of the sites: one view, with or without all its groups. Queries that share those share a
 * tag, and the reader of a top list does not wake a listing of the same view. A clash only keeps an unread view live.
 */
public final class WatchTag {
    /** All tags are below this. */
    static final int LIMIT = 1 << 24;

    private WatchTag() {}

    /** @param view its id on the link, which is a digest */
    public static int of(long view, boolean listsAll) {
        return (Long.hashCode(view) << 1 | (listsAll ? 1 : 0)) & (LIMIT - 1);
    }
}
