package skycube.hub.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.hub.model.Refounding;
import skycube.wire.DrainedTimes;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.SettingHistory;
import skycube.wire.vote.Quorum;

class ElectorateTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void whateverIsWrittenOffTheTwoHubsCannotDecideWithoutACommonVoter(int count) {
        Fleet fleet = fleetOf(count);
        for (Set<String> writtenOff : subsetsOf(fleet)) {
            Fleet next = givingUp(writtenOff).applyTo(fleet, 0);
            var proposer = Electorate.proposing(fleet, next, true, Refounding.NONE);
            var other = Electorate.finishing(fleet, List.of(next), true);

            subsetsOf(fleet).stream()
                    .filter(proposer::decides)
                    .forEach(ours -> assertThat(subsetsOf(fleet))
                            .filteredOn(other::decides)
                            .allMatch(theirs -> theirs.stream().anyMatch(ours::contains)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4, 5, 6})
    void noWriteOffIsDecidedByLessThanAQuorum(int count) {
        Fleet fleet = fleetOf(count);
        for (Set<String> writtenOff : subsetsOf(fleet)) {
            Electorate electorate = proposing(fleet, writtenOff, true, Refounding.NONE);

            assertThat(subsetsOf(fleet))
                    .allMatch(sites -> electorate.decides(sites) == (sites.size() >= Quorum.of(count)));
        }
    }

    @Test
    void oneOfTwoVotersDecidesToWriteOffTheOtherButNotBoth() {
        Electorate ofOne = proposing(fleetOf(2), Set.of("s1"), true, Refounding.NONE);
        Electorate ofBoth = proposing(fleetOf(2), Set.of("s0", "s1"), true, Refounding.NONE);

        assertThat(subsetsOf(fleetOf(2))).allMatch(sites -> ofOne.decides(sites) == sites.contains("s0"));
        assertThat(subsetsOf(fleetOf(2))).allMatch(sites -> ofBoth.decides(sites) == (sites.size() == 2));
    }

    @ParameterizedTest
    @CsvSource({"s0 s1, true", "s0, false", "s1, false"})
    void aRefoundingWithoutAQuorumNeedsEveryVoterThatStays(String sites, boolean decides) {
        Set<String> lost = Set.of("s2", "s3", "s4");

        assertThat(proposing(fleetOf(5), lost, true, givingUp(lost)).decides(List.of(sites.split(" ", -1))))
                .isEqualTo(decides);
    }

    @Test
    void aRefoundedClusterOverridesNoVoterThatItHasNotGivenUp() {
        Electorate electorate = proposing(fleetOf(3), Set.of("s1", "s2"), true, givingUp(Set.of("s2")));

        assertThat(electorate.decides(Set.of("s0"))).isFalse();
    }

    @Test
    void aHubThatMayHaveMissedAChangeNeedsEveryVoterThatStays() {
        Electorate electorate = proposing(fleetOf(3), Set.of("s2"), false, Refounding.NONE);

        assertThat(electorate.decides(Set.of("s1", "s2"))).isFalse();
        assertThat(electorate.decides(Set.of("s0", "s1"))).isTrue();
    }

    @Test
    void untilTheReleaseIsConfirmedAHubCountsNoVoterThatTheOtherMayOverride() {
        Fleet confirmed = fleetOf(3);
        Fleet unconfirmed = unvotedFleetOf(3);
        List<Fleet> next = List.of(givingUp(Set.of("s2")).applyTo(confirmed, 0));

        assertThat(Electorate.finishing(unconfirmed, next, true).decides(Set.of("s1", "s2")))
                .isFalse();
        assertThat(Electorate.finishing(confirmed, next, true).decides(Set.of("s1", "s2")))
                .isTrue();
    }

    private static Electorate proposing(Fleet fleet, Set<String> writtenOff, boolean isSure, Refounding refounding) {
        return Electorate.proposing(fleet, givingUp(writtenOff).applyTo(fleet, 0), isSure, refounding);
    }

    private static Refounding givingUp(Set<String> sites) {
        return new Refounding(new TreeMap<>(sites.stream().collect(Collectors.toMap(site -> site, _ -> 0L))));
    }

    private static Fleet fleetOf(int count) {
        return unvotedFleetOf(count).founded(0);
    }

    private static Fleet unvotedFleetOf(int count) {
        List<FleetSite> sites = IntStream.range(0, count)
                .mapToObj(number -> new FleetSite(
                        new SiteLocation("s" + number, "r"),
                        List.of(),
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        Optional.empty(),
                        List.of(),
                        DrainedTimes.NONE))
                .toList();
        return new Fleet(1, 0, Schema.CDN, List.of(), sites, 0, SettingHistory.EMPTY);
    }

    private static List<Set<String>> subsetsOf(Fleet fleet) {
        List<String> voters = fleet.voters();
        return IntStream.range(0, 1 << voters.size())
                .mapToObj(bits -> voters.stream()
                        .filter(voter -> (bits >> voters.indexOf(voter) & 1) == 1)
                        .collect(Collectors.toSet()))
                .toList();
    }
}
