package skycube.hub.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One site's column in the {@link CoverageTable}: its coverage of each view, by the view's number. A frame moves thousands of them, and then
 * their pages are stored, so they lie together. Only one thread at a time may use it.
 */
final class SiteCoveragePages {
    static final int PAGE_VIEWS = 256;

    private final BitSet unsaved = new BitSet();
    /** A page is null until it has a coverage. */
    private SiteViewCoverage[][] pages = {};

    private long views;
    private long marks;

    @Nullable
    SiteViewCoverage get(int view) {
        int page = view / PAGE_VIEWS;
        return page < pages.length && pages[page] != null ? pages[page][view % PAGE_VIEWS] : null;
    }

    @SuppressWarnings({"ReferenceEquality", "NullAway"})
    void set(int view, @Nullable SiteViewCoverage next) {
        SiteViewCoverage old = get(view);
        if (old == next) {
            return;
        }
        marks += (next == null ? 0 : next.marks().size())
                - (old == null ? 0 : old.marks().size());
        views += (next == null ? 0 : 1) - (old == null ? 0 : 1);
        int page = view / PAGE_VIEWS;
        unsaved.set(page);
        pages = page < pages.length ? pages : Arrays.copyOf(pages, page + page / 4 + 1);
        pages[page] = pages[page] != null ? pages[page] : new SiteViewCoverage[PAGE_VIEWS];
        pages[page][view % PAGE_VIEWS] = next;
    }

    /** How many views have a coverage. */
    long views() {
        return views;
    }

    /** Those of all views together. */
    long marks() {
        return marks;
    }

    /** Gives the number of each page that has changed since the last call. */
    void takeUnsaved(IntConsumer visitor) {
        unsaved.stream().forEach(visitor);
        unsaved.clear();
    }

    boolean hasUnsaved() {
        return !unsaved.isEmpty();
    }
}
