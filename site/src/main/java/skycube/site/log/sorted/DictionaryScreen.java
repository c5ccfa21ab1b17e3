package skycube.site.log.sorted;

import java.util.function.IntFunction;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.aggregate.LikeMatcher;

/** Rules out a block whose dictionaries lack some bytes that a filter needs. That spares the decoding of its records. Use it once. */
final class DictionaryScreen {
    /** More would cost about as much as testing the records. */
    private static final int MAX_SEARCHES = 8;

    private final IntFunction<String> dictionaries;
    private int searches;

    /** @param dictionaries by a text column's index, all its entries, with each byte as a character */
    DictionaryScreen(IntFunction<String> dictionaries) {
        this.dictionaries = dictionaries;
    }

    /** It is false only if no record of the block can pass. */
    boolean mayPass(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().allMatch(this::mayPass);
            case Filter.Or(var terms) -> terms.stream().anyMatch(this::mayPass);
            case Filter.In(var column, var values) ->
                values.size() > MAX_SEARCHES || values.stream().anyMatch(value -> mayHold(column, value));
            case Filter.Like(var column, var pattern) -> mayHold(column, pattern);
            default -> true;
        };
    }

    /** A value matches itself as a pattern, and a level's value is a part of its field's. */
    private boolean mayHold(Column column, String pattern) {
        return ++searches > MAX_SEARCHES
                || !((column instanceof Column.Level level ? level.source() : column) instanceof Column.Field field)
                || dictionaries.apply(field.index()).contains(LikeMatcher.clueOf(pattern));
    }
}
