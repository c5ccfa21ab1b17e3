package skycube.lab.sim.judge;

import static skycube.lab.sim.judge.Promise.BOUNDS_ARE_OF_USE;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks that a degraded answer shows as much of skewed traffic as is promised. */
record UsefulnessJudge(QueryModel question, FullyReadAnswer revision, List<BoundedRow> truth) {
    private static final double LARGE_SHARE = 0.0002;

    void require() {
        List<SelectedValue> values = question.values();
        if (question.limit().orElse(0) == 100
                && question.order() == QueryModel.Order.DESC
                && values.getFirst().rises()) {
            requireTopHundred();
        }
        if (question.listsAll() && values.contains(SelectedValue.HITS)) {
            requireLargeGroups(values.indexOf(SelectedValue.HITS), values.indexOf(SelectedValue.ERROR_RATE));
        }
        if (question.listsAll() && List.of("site", "region").containsAll(question.keys())) {
            IntStream.range(0, values.size())
                    .filter(i -> values.get(i).isPercentile())
                    .forEach(i -> truth.forEach(real -> requireWithin(real, i, 0.03 * real.estimate()[i])));
        }
    }

    private void requireTopHundred() {
        List<BoundedRow> listed =
                truth.stream().filter(real -> revision.line(real.key()) != null).toList();
        BOUNDS_ARE_OF_USE.require(
                listed.size() >= truth.size() - 1, "it lists %d of the top %d", listed.size(), truth.size());
        listed.forEach(real -> requireWithin(real, 0, 0.02 * real.estimate()[0]));
    }

    private void requireLargeGroups(int count, int ratio) {
        double least = LARGE_SHARE
                * truth.stream().mapToDouble(real -> real.estimate()[count]).sum();
        truth.stream().filter(real -> real.estimate()[count] >= least).forEach(real -> {
            requireWithin(real, count, 0.02 * real.estimate()[count]);
            if (ratio >= 0) {
                requireWithin(real, ratio, 0.01);
            }
        });
        revision.unlisted()
                .ifPresent(unlisted ->
                        BOUNDS_ARE_OF_USE.require(Double.isFinite(unlisted.high()[count]), "unlisted has no limit"));
    }

    private void requireWithin(BoundedRow real, int value, double width) {
        BoundedRow line = revision.line(real.key());
        BOUNDS_ARE_OF_USE.require(
                line != null && !(line.width(value) > width), "%s is shown as %s", real, Optional.ofNullable(line));
    }
}
