package skycube.sql;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.Schema;

/** What names mean in one query. Case never matters. */
record QueryNameResolver(Schema schema, List<SyntaxNode.Item> items) {
    Optional<Column> column(SyntaxNode.Word word) {
        return schema.columnsWithTimes().stream()
                .filter(column -> word.is(column.name()))
                .findFirst();
    }

    Column requireColumn(SyntaxNode.Word word) {
        return column(word)
                .orElseThrow(() -> word.at()
                        .refuse("there is no column " + word.text() + "; the columns are "
                                + schema.columnsWithTimes().stream()
                                        .map(Column::name)
                                        .collect(Collectors.joining(", "))));
    }

    Column inSteps(SyntaxNode.TimeBucket bucket) {
        if (requireColumn(bucket.time()) instanceof Column.Time time) {
            return time.inSteps(bucket.step(), bucket.origin());
        }
        throw bucket.time().at().refuse(bucket.time().text() + " is no time; use ts or event_ts");
    }

    Column.Computed computed(SyntaxNode.AtSite value) {
        return value.bind(this::requireColumn);
    }

    /**
     * The column that a term of GROUP BY stands for. A column comes before an alias of its name. But a declared column
     * that has the alias {@code ts} or {@code event_ts} keeps it, since stored queries may be older than those two. For the same reason, any alias comes before a column that was added.
     */
    Column key(SyntaxNode term) {
        Column named = term instanceof SyntaxNode.Word word ? column(word).orElse(null) : null;
        if (named != null && !(named instanceof Column.Time) && !hidesAddedColumn(term)) {
            return named;
        }
        OptionalInt item = item(term);
        SyntaxNode value = item.isPresent() ? items.get(item.getAsInt()).value() : term;
        if (value instanceof SyntaxNode.Word word && !(requireColumn(word) instanceof Column.Time)) {
            return requireColumn(word);
        }
        return switch (named instanceof Column.Time ? term : value) {
            case SyntaxNode.Word word -> requireColumn(word);
            case SyntaxNode.TimeBucket bucket -> inSteps(bucket);
            case SyntaxNode.AtSite atSite -> computed(atSite);
            default -> throw term.at().refuse("GROUP BY takes plain columns, and times in steps");
        };
    }

    /** Whether that term is both an added column and the alias of something else. */
    boolean hidesAddedColumn(SyntaxNode term) {
        return term instanceof SyntaxNode.Word word
                && column(word).filter(schema::isAdded).isPresent()
                && aliased(word).stream()
                        .anyMatch(item ->
                                !(items.get(item).value() instanceof SyntaxNode.Word value && value.is(word.text())));
    }

    /** Which item of SELECT has that alias. */
    OptionalInt aliased(SyntaxNode.Word word) {
        return IntStream.range(0, items.size())
                .filter(index -> items.get(index).alias() instanceof SyntaxNode.Word alias && word.is(alias.text()))
                .findFirst();
    }

    /** Which item of SELECT a term of GROUP BY or ORDER BY stands for, by its alias or its number. */
    OptionalInt item(SyntaxNode term) {
        if (term instanceof SyntaxNode.Numeral(var at, var number, boolean floating)) {
            if (floating || number.scale() != 0 || number.signum() <= 0 || number.doubleValue() > items.size()) {
                throw at.refuse("a number here must be the place of a value in SELECT, from 1 to " + items.size());
            }
            return OptionalInt.of(number.intValue() - 1);
        }
        return term instanceof SyntaxNode.Word word ? aliased(word) : OptionalInt.empty();
    }
}
