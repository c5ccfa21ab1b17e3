package skycube.wire.pages;

import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

/** The kinds of keys that floods bring, and a calm listing's. */
enum FloodNames {
    ONE_VICTIM(random -> new GroupKeyBuilder().text(Long.toString(random.nextLong() >>> 4, 32) + ".victim.example")),
    EIGHT_VICTIMS(random -> new GroupKeyBuilder().text(Long.toString(random.nextLong() >>> 4, 36) + victim(random))),
    DOMAINS_AND_PATHS(random -> random.nextBoolean()
            ? new GroupKeyBuilder()
                    .text(Long.toString(random.nextLong() >>> 4, 36) + victim(random))
                    .text("/")
            : new GroupKeyBuilder()
                    .text("www" + victim(random))
                    .text("/search/" + Long.toString(random.nextLong() >>> 1, 36))),
    BASE_64(random ->
            new GroupKeyBuilder().text(Base64.getUrlEncoder().encodeToString(noise(15, random)) + ".victim.example")),
    UUIDS(random ->
            new GroupKeyBuilder().text("/api/orders/" + new UUID(random.nextLong(), random.nextLong()) + "/items")),
    QUERY_STRINGS(random -> new GroupKeyBuilder()
            .text("/img/%d.jpg?width=%d&session=%x&cb=%d"
                    .formatted(
                            random.nextInt(5_000),
                            100 * random.nextInt(8),
                            random.nextInt(),
                            random.nextInt(1_000_000)))),
    NUMBERS(random -> new GroupKeyBuilder().text("/user/" + random.nextInt(100_000_000) + "/profile")),
    WORDS(random ->
            new GroupKeyBuilder().text(word(random) + "-" + word(random) + "." + word(random) + victim(random)));

    private final Function<RandomGenerator, GroupKeyBuilder> keyOf;

    FloodNames(Function<RandomGenerator, GroupKeyBuilder> keyOf) {
        this.keyOf = keyOf;
    }

    ViewShape shape() {
        return new ViewShape(
                Collections.nCopies(this == DOMAINS_AND_PATHS ? 2 : 1, Column.Type.TEXT),
                List.of(Fold.COUNT, Fold.COUNT),
                0);
    }

    /** The totals of so many requests, of which a fifth fail. */
    PartialTotals totals(int requests, RandomGenerator random) {
        PartialTotals totals = PartialTotals.empty(shape());
        for (int request = 0; request < requests; request++) {
            int row = totals.groups().row(keyOf.apply(random));
            totals.groups().merge(row, 0, 1);
            totals.groups().merge(row, 1, random.nextInt(5) == 0 ? 1 : 0);
        }
        return totals;
    }

    private static String victim(RandomGenerator random) {
        return List.of(
                        ".bafodi.com",
                        ".kelumo.net",
                        ".ripasu.org",
                        ".tovezi.io",
                        ".mugale.de",
                        ".nisoke.co.uk",
                        ".dapiru.com",
                        ".zehova.com")
                .get(random.nextInt(8));
    }

    private static byte[] noise(int length, RandomGenerator random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String word(RandomGenerator random) {
        var letters = new SplittableRandom(random.nextInt(300));
        return letters.ints(4 + letters.nextInt(6), 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
