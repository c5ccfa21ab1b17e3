package skycube.hub.tails;

import java.util.Arrays;
import java.util.List;
import skycube.wire.pages.SortedPage;

/** A run whose pages can be read in any order, by any thread. */
public interface PageRun {
    /** Keys come from records and can be long, so an index keeps only this much of each. */
    int INDEXED_KEY_BYTES = 256;

    /** For each page, the {@link #indexed} form of its end. */
    List<byte[]> index();

    /** @throws java.util.NoSuchElementException if the run has been deleted */
    SortedPage page(int number);

    static byte[] indexed(SortedPage page) {
        return Arrays.copyOf(page.end(), Math.min(page.end().length, INDEXED_KEY_BYTES));
    }

    static PageRun of(List<SortedPage> pages) {
        return new PageRun() {
            @Override
            public List<byte[]> index() {
                return pages.stream().map(PageRun::indexed).toList();
            }

            @Override
            public SortedPage page(int number) {
                return pages.get(number);
            }
        };
    }
}
