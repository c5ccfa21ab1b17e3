package skycube.app.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.ScalarExpression;
import skycube.duckdb.Quoting;
import skycube.sql.Plan;
import skycube.wire.Catalog;

/** Says against whose share of the processes an expression counts, by the texts of the queries and questions that have it. Safe for any thread. */
final class ExpressionOwners {
    /** It owns what several tokens have, so that none can pull another's expression into its own busy share. */
    private static final String SEVERAL = "";

    interface Question extends AutoCloseable {
        @Override
        void close();
    }

    private record Part(String owner, String sql) {}

    private final Supplier<Catalog> catalog;
    private final List<Part> askedHere = new ArrayList<>();
    /** By an expression as a part spells it, its owners in {@link #searched}. */
    private final Map<String, List<String>> inCatalog = new HashMap<>();

    private Catalog searched = Catalog.EMPTY;

    ExpressionOwners(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    /** Counts a question at this node, which is in no catalog, until it is closed. */
    synchronized Question add(String owner, List<Plan> plans) {
        List<Part> parts =
                plans.stream().map(plan -> new Part(owner, plan.sql())).toList();
        askedHere.addAll(parts);
        return () -> remove(parts);
    }

    synchronized String of(ScalarExpression expression) {
        Catalog present = catalog.get();
        if (present != searched) {
            searched = present;
            inCatalog.clear();
        }
        String text = Quoting.literal(expression.sql());
        List<String> known = inCatalog.computeIfAbsent(
                text,
                _ -> ownersOf(text, present.liveParts().stream().map(part -> new Part(part.owner(), part.sql())))
                        .toList());
        inCatalog.remove(text, List.of());
        return Stream.concat(known.stream(), ownersOf(text, askedHere.stream()))
                .reduce((one, other) -> one.equals(other) ? one : SEVERAL)
                .orElse(SEVERAL);
    }

    private synchronized void remove(List<Part> parts) {
        parts.forEach(askedHere::remove);
    }

    private static Stream<String> ownersOf(String text, Stream<Part> parts) {
        return parts.filter(part -> part.sql.contains(text)).map(Part::owner).distinct();
    }
}
