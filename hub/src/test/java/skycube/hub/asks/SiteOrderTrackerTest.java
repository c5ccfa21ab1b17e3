package skycube.hub.asks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.ProportionalLimit;
import skycube.wire.SendThreshold;

final class SiteOrderTrackerTest {
    private static final SendThreshold USUAL = new SendThreshold(0, 0, 0.01f);
    private static final SendThreshold FINE = new SendThreshold(0, 0, 0.001f);

    private final SiteOrderTracker orders = new SiteOrderTracker(1, 60_000, Now.LONG_AGO);

    @Test
    void aGroupIsNamedAtOnceAndStaysWatchedForAsLongAsItIsWanted() {
        assertThat(wish(0, "old", "steady").watch()).containsExactly(name("old"), name("steady"));

        for (int second = 1; second < 61; second++) {
            Steer steer = wish(second, "steady", "new" + second);
            assertThat(steer.watch()).containsExactly(name("new" + second));
            assertThat(steer.unwatch()).isEmpty();
        }

        assertThat(wish(61, "steady", "last").unwatch()).containsExactly(Steer.tagOf(name("old")));
    }

    @Test
    void aSiteIsToldWhenTheFirstWindowAwaitsRepliesAndWhenTheLastNoLongerDoes() {
        assertThat(await(0, 0, false).map(Steer::awaited)).contains(false);

        assertThat(await(1, 0, true).map(Steer::awaited)).contains(true);
        assertThat(await(1, 5_000, true)).isEmpty();
        assertThat(await(2, 0, false)).isEmpty();
        assertThat(await(2, 5_000, false).map(Steer::awaited)).contains(false);
    }

    @Test
    void aWindowThatIsNoLongerSteeredStopsAwaiting() {
        assertThat(await(0, 0, true).map(Steer::awaited)).contains(true);

        assertThat(await(5, 5_000, false).map(Steer::awaited)).contains(false);
    }

    @Test
    void aSieveToSendAheadHoldsWhileAnyWindowWishesItAndThenLapses() {
        assertThat(sift(0, 0, List.of(FINE)).map(Steer::sieves)).contains(List.of(FINE));
        assertThat(sift(1, 5_000, List.of())).isEmpty();

        assertThat(sift(5, 5_000, List.of()).map(Steer::sieves)).contains(List.of(USUAL));
    }

    @Test
    void aRulesCandidatesGoByTagAndThoseThatStayInexactAreSpelled() {
        List<GroupKey> groups =
                IntStream.range(0, 10).mapToObj(n -> name("group " + n)).toList();

        wishOfRule(0, List.of(), List.of());
        Steer first = wishOfRule(1, groups, groups);
        Steer second = wishOfRule(2, groups, groups.subList(0, 9));

        assertThat(first.watch()).isEmpty();
        assertThat(first.watchByTag())
                .isEqualTo(groups.stream().map(Steer::tagOf).toList());
        assertThat(second.watch()).isEqualTo(groups.subList(0, 9));
        assertThat(second.watchByTag()).isEmpty();
    }

    /** At a flood's onset a site withholds only a few seconds of records, so it does not know many of the tags. */
    @Test
    void theNamesThatAListingWaitsForAreSpelledAlthoughARuleSharesItsView() {
        List<GroupKey> groups =
                IntStream.range(10, 30).mapToObj(n -> name("group " + n)).toList();
        wishOfRule(0, List.of(), List.of());
        wishOfRule(1, groups.subList(0, 10), List.of());
        var now = new Now(1_010, 0);

        orders.add(
                new OpenWindowSteering.Wish(
                        8,
                        new WindowId(1, new Span(0, 60_000)),
                        List.of(USUAL),
                        1,
                        new WatchedGroups(groups),
                        List.of(),
                        true,
                        false,
                        List.of()),
                now);

        assertThat(orders.news(now).orElseThrow().watch()).isEqualTo(groups);
    }

    private Steer wishOfRule(int second, List<GroupKey> watch, List<GroupKey> inexact) {
        var now = new Now(1_000L * second, 0);
        var relative = List.of(new SendThreshold(1, 0, 0, new ProportionalLimit(0, 0.01f, 0)));
        var windowId = new WindowId(1, new Span(0, 60_000));
        orders.add(
                new OpenWindowSteering.Wish(
                        7, windowId, relative, 1, new WatchedGroups(watch), inexact, true, false, List.of()),
                now);
        return orders.news(now).orElseThrow();
    }

    @Test
    void aSiteNeverHasToForgetItsWatchHoweverManyNamesComeAndGo() {
        var atSite = new HashSet<GroupKey>();
        for (int second = 0; second < 20; second++) {
            String prefix = second + "-";
            Steer steer = wish(
                    second,
                    Stream.concat(Stream.of("steady"), IntStream.range(0, 4_000).mapToObj(number -> prefix + number))
                            .toArray(String[]::new));
            atSite.removeIf(_ -> steer.anew());
            atSite.addAll(steer.watch());

            assertThat(atSite.size()).isLessThanOrEqualTo(Steer.MAX_WATCHED);
            assertThat(atSite.contains(name("steady")) && atSite.contains(name(prefix + 0)))
                    .isTrue();
        }
    }

    private Optional<Steer> sift(int second, long start, List<SendThreshold> ahead) {
        var now = new Now(1_000L * second, 0);
        var windowId = new WindowId(1, new Span(start, start + 60_000));
        orders.add(
                new OpenWindowSteering.Wish(
                        7, windowId, List.of(USUAL), 1, new WatchedGroups(List.of()), List.of(), true, false, ahead),
                now);
        return orders.news(now);
    }

    private Optional<Steer> await(int second, long start, boolean awaited) {
        var now = new Now(1_000L * second, 0);
        var windowId = new WindowId(1, new Span(start, start + 60_000));
        orders.add(
                new OpenWindowSteering.Wish(
                        7, windowId, List.of(), 1, new WatchedGroups(List.of()), List.of(), true, awaited, List.of()),
                now);
        return orders.news(now);
    }

    private Steer wish(int second, String... names) {
        var now = new Now(1_000L * second, 0);
        var watch = new WatchedGroups(
                Stream.of(names).map(SiteOrderTrackerTest::name).toList());
        orders.add(
                new OpenWindowSteering.Wish(
                        7,
                        new WindowId(1, new Span(0, 60_000)),
                        List.of(),
                        1,
                        watch,
                        List.of(),
                        true,
                        false,
                        List.of()),
                now);
        return orders.news(now).orElseThrow();
    }

    private static GroupKey name(String text) {
        return new GroupKey(text.getBytes(UTF_8));
    }
}
