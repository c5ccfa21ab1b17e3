package skycube.hub.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectorateTest {
    private static final List<String> THREE = List.of("s0", "s1", "s2");

    /** Whatever is written off, the proposer's deciding voters share one with the other hub's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void theTwoHubsCannotDecideWithoutACommonVoter(int count) {
        List<String> voters =
                IntStream.range(0, count).mapToObj(number -> "s" + number).toList();
        List<Set<String>> subsets = IntStream.range(0, 1 << count)
                .mapToObj(bits -> voters.stream()
                        .filter(voter -> (bits >> voters.indexOf(voter) & 1) == 1)
                        .collect(Collectors.toSet()))
                .toList();
        for (Set<String> writtenOff : subsets) {
            var proposer = new Electorate(voters, writtenOff, Set.of(), true, false);
            var other = new Electorate(voters, Set.of(), writtenOff, true, false);
            subsets.stream()
                    .filter(proposer::decides)
                    .forEach(ours -> assertThat(subsets)
                            .filteredOn(other::decides)
                            .allMatch(theirs -> theirs.stream().anyMatch(ours::contains)));
        }
    }

    @Test
    void anOverrideNeedsAVoterThatStays() {
        var electorate = new Electorate(THREE, Set.of("s1", "s2"), Set.of(), true, false);

        assertThat(electorate.decides(Set.of())).isFalse();
        assertThat(electorate.decides(Set.of("s0"))).isTrue();
    }

    @Test
    void aHubThatMayHaveMissedAnOverrideNeedsEveryVoterThatStays() {
        var electorate = new Electorate(THREE, Set.of("s2"), Set.of(), false, false);

        assertThat(electorate.decides(Set.of("s1", "s2"))).isFalse();
        assertThat(electorate.decides(Set.of("s0", "s1"))).isTrue();
    }
}
