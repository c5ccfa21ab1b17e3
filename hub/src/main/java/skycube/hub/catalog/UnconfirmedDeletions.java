package skycube.hub.catalog;

import java.util.HashSet;
import java.util.Set;

/**
 * The ids of the queries whose last DELETE at this hub was answered "unconfirmed", so that a repeat is to be expected.
 * Once there have been too many to keep, every deleted query counts as one of them until the hub restarts. That only
 * makes more requests name the query's id.
 */
final class UnconfirmedDeletions {
    static final int MAX_IDS = 10_000;

    private final Set<Long> ids = new HashSet<>();
    private boolean hasOverflowed;

    void add(long id) {
        if (ids.size() < MAX_IDS) {
            ids.add(id);
        } else {
            hasOverflowed |= !ids.contains(id);
        }
    }

    void remove(long id) {
        ids.remove(id);
    }

    boolean mayContain(long id) {
        return hasOverflowed || ids.contains(id);
    }
}
