package skycube.lab.sim;

import java.util.List;
import java.util.SplittableRandom;

/** The one source of chance behind a scenario. Changing the order of its draws changes what every seed means. */
final class RandomChoices {
    private final SplittableRandom random;

    RandomChoices(long seed) {
        random = new SplittableRandom(seed);
    }

    boolean nextBoolean() {
        return random.nextBoolean();
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    int nextInt(int origin, int bound) {
        return random.nextInt(origin, bound);
    }

    @SafeVarargs
    final <T> T one(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    <T> T one(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
