package skycube.app.answers;

import java.util.stream.Stream;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.outer.ReaderScope;

/**
 * The page that a URL asks for, if it has no cursor.
 *
 * @param offset how many rows of the selection come before the page
 * @param scope of the token that asks
 */
public record PageRequest(
        int limit, int offset, RowSelection selection, HeadingDetailLevel heading, ReaderScope scope) {
    private static final int DEFAULT_LIMIT = 1_000;
    public static final int MAX_LIMIT = 100_000;

    /** It bounds the passes that one request can cause. A cursor goes further. */
    private static final int MAX_OFFSET = 100_000;

    PageRequest(int limit, int offset, RowSelection selection) {
        this(limit, offset, selection, HeadingDetailLevel.FULL, ReaderScope.EVERYTHING);
    }

    /** The names of the URL's parameters that it reads, and those. */
    public static String[] parametersAnd(String... others) {
        return Stream.concat(Stream.of("limit", "offset", "sort", "order", "search", "heading"), Stream.of(others))
                .toArray(String[]::new);
    }

    /** The first rows, in the query's order. */
    public static PageRequest first(int limit) {
        return new PageRequest(limit, 0, RowSelection.ALL);
    }

    public static PageRequest of(HttpCall call) {
        long offset = call.number("offset").orElse(0);
        if (offset > MAX_OFFSET) {
            throw new Problem(400, "offset: expected 0 to " + MAX_OFFSET + "; go further with the page's cursor");
        }
        return new PageRequest(
                limitOf(call), (int) offset, RowSelection.of(call), HeadingDetailLevel.of(call), call.scope());
    }

    /** The same reader's request for the page at that cursor. */
    PageRequest at(PageCursor cursor) {
        return new PageRequest(limit, cursor.offset(), cursor.selection(), heading, scope);
    }

    public static int limitOf(HttpCall call) {
        long limit = call.number("limit").orElse(DEFAULT_LIMIT);
        if (limit > MAX_LIMIT) {
            throw new Problem(400, "limit: expected 0 to " + MAX_LIMIT + ", found " + limit);
        }
        return (int) limit;
    }
}
