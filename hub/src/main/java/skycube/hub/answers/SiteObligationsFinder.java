package skycube.hub.answers;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.evaluating.LargeFinals;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.links.BacklogForecast;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteStanding;
import skycube.hub.links.SiteStandings;
import skycube.hub.model.RetentionHold;
import skycube.hub.model.SiteNumbers;
import skycube.wire.FleetSite;

/** Says what the windows that are not final still need of each site: what it must keep, and what it has yet to send. */
final class SiteObligationsFinder {
    /** Sites are told what is still needed in steps this coarse, so that it is seldom news. */
    private static final long NEEDED_STEP_MILLIS = 600_000;

    /** A window is promised to be final this long after its site could seal it, if nothing has failed. */
    private static final long FINAL_WITHIN_MILLIS = 30_000;

    /** Up to so many open windows are walked for every status. */
    private static final int FEW_WINDOWS = 4_096;

    /** More are walked at this pace, however often the status is read. That takes under a hundredth of the hub's thread. */
    private static final int WINDOWS_PER_MILLI = 8;

    private record Walk(
            Function<String, BacklogForecast.Debt> debts, Function<String, List<String>> awaited, long validUntil) {}

    private final SharedPlans sharedPlans;
    private final SiteNumbers numbers;
    private final LinkState links;
    private final LargeFinals largeFinals;

    private Map<String, Long> neededFrom = Map.of();
    private @Nullable Walk walk;

    SiteObligationsFinder(SharedPlans sharedPlans, LinkState links, LargeFinals largeFinals) {
        this.sharedPlans = sharedPlans;
        this.links = links;
        this.largeFinals = largeFinals;
        numbers = sharedPlans.siteNumbers();
    }

    void refresh(long time) {
        neededFrom = sharedPlans.unfinishedWindows().neededFrom(time);
        sharedPlans.forgetNewQueries();
    }

    /** As of the last {@link #refresh}, but with the queries since. A site that hears of one in this turn may expire at once. */
    long neededFrom(String site) {
        long from = Math.min(neededFrom.getOrDefault(site, 0L), sharedPlans.newQueriesFrom());
        return Math.floorDiv(from, NEEDED_STEP_MILLIS) * NEEDED_STEP_MILLIS;
    }

    /** Tells the sites that have yet to begin, or are out of service and in no window that is not final. Use it at once. */
    Predicate<FleetSite> retiredSites(long time) {
        boolean areAllInService = links.sites().fleet().sites().stream().allMatch(site -> site.isInServiceAt(time));
        BitSet waitedFor =
                areAllInService ? new BitSet() : sharedPlans.unfinishedWindows().waitedFor();
        return site -> time < site.since()
                || (!site.isInServiceAt(time)
                        && !links.sites().isVoter(site.name())
                        && !waitedFor.get(numbers.of(site.name())));
    }

    /** Returns what the queries and windows need of any site. Use it at once. */
    Function<FleetSite, SiteObligations> survey(long time, Now now) {
        SiteStandings sites = links.standings(now);
        if (walk == null || now.elapsed() >= walk.validUntil()) {
            List<PendingAnswer> all = sharedPlans.pendingAnswers().toList();
            long validMillis = Math.max(0, all.size() - FEW_WINDOWS) / WINDOWS_PER_MILLI;
            walk = new Walk(debts(all, time, sites), awaited(time, sites), now.elapsed() + validMillis);
        }
        Walk last = walk;
        Predicate<FleetSite> isRetired = retiredSites(time);
        boolean hasAllQueries = links.hasAllQueries(now);
        return member -> {
            String site = member.name();
            boolean keepsRecords = !sites.get(site).isReachable() || !hasAllQueries;
            return new SiteObligations(
                    last.debts().apply(site),
                    new RetentionHold(neededFrom(site), last.awaited().apply(site), keepsRecords),
                    isRetired.test(member));
        };
    }

    /** By site, the absent sites and hub for which it keeps something. */
    private Function<String, List<String>> awaited(long time, SiteStandings sites) {
        BitSet absent = setOf(sites.active().stream().filter(site -> !site.isReachable()));
        Map<Integer, BitSet> awaited =
                absent.isEmpty() ? Map.of() : sharedPlans.unfinishedWindows().awaitedWithEach(absent, time);
        var namesBySet = new HashMap<BitSet, List<String>>();
        return site -> namesBySet.computeIfAbsent(
                awaited.getOrDefault(numbers.of(site), new BitSet()),
                set -> Stream.concat(
                                numbers.namesOf(set).sorted().limit(RetentionHold.MOST_SITES),
                                links.peer().name().filter(_ -> !links.peer().isUp()).stream())
                        .toList());
    }

    private Function<String, BacklogForecast.Debt> debts(List<PendingAnswer> all, long time, SiteStandings sites) {
        var owed = new OverdueWindowCounter(
                all.stream().filter(pending -> pending.window().end() <= time).toList(),
                sharedPlans.all(),
                end -> setOf(sites.all().stream().filter(site -> isDue(site, time - end))));
        List<PendingAnswer> toMerge =
                all.stream().filter(pending -> pending.merge().groups() > 0).toList();
        return site -> new BacklogForecast.Debt(
                owed.count(numbers.of(site)),
                owed.oldestEnd(numbers.of(site)),
                owed.unsent(numbers.of(site)),
                largeFinals.millisToMerge(
                        toMerge.stream().filter(pending -> pending.isOpen() && pending.restsOn(site))));
    }

    /** A healthy site always has some windows that have just ended, and it does not owe those yet. */
    private boolean isDue(SiteStanding site, long millisSinceEnd) {
        return !site.isReachable() || millisSinceEnd > latenessOf(site.name()) + FINAL_WITHIN_MILLIS;
    }

    long latenessOf(String site) {
        return links.sites().latenessOf(site);
    }

    private BitSet setOf(Stream<SiteStanding> sites) {
        return numbers.setOf(sites.map(SiteStanding::name));
    }
}
