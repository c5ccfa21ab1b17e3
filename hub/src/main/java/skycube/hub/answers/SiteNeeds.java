package skycube.hub.answers;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.ledger.BoardId;
import skycube.hub.links.Backlog;
import skycube.hub.links.Links;
import skycube.hub.links.SiteLine;
import skycube.wire.FleetSite;

/** Says what the windows that are not final still need of each site: what it must keep, and what it has yet to send. */
final class SiteNeeds {
    /** Sites are told what is still needed in steps this coarse, so that it is seldom news. */
    private static final long NEEDED_STEP_MILLIS = 600_000;

    private final Topics topics;
    private final Links links;
    private final Evaluator evaluator;

    private Map<String, Long> neededFrom = Map.of();

    SiteNeeds(Topics topics, Links links, Evaluator evaluator) {
        this.topics = topics;
        this.links = links;
        this.evaluator = evaluator;
    }

    void refresh(long time) {
        neededFrom = topics.neededBySite(time);
    }

    /** As of the last {@link #refresh}. */
    long neededFrom(String site) {
        return Math.floorDiv(neededFrom.getOrDefault(site, 0L), NEEDED_STEP_MILLIS) * NEEDED_STEP_MILLIS;
    }

    Hub.Keeping keepingOf(SiteLine site, long time, Now now) {
        List<FleetSite> absent = links.activeLines().stream()
                .filter(line -> !line.isReachable(now))
                .map(SiteLine::site)
                .toList();
        var awaited = new ArrayList<>(topics.awaitedWith(site.site(), absent, time));
        links.peer().name().filter(_ -> !links.peer().isUp()).ifPresent(awaited::add);
        return new Hub.Keeping(
                neededFrom(site.site().name()), awaited, !site.isReachable(now) || !links.hasAllQueries(now));
    }

    Backlog.Debt debtOf(String site, long time) {
        int windows = 0;
        FleetSite member = links.line(site).site();
        var unsent = new HashSet<BoardId>();
        for (Topic topic : topics.all()) {
            for (Question question : topic.questions().values()) {
                Question.Want want =
                        question.window().end() <= time ? question.wants().get(site) : null;
                // A site past its `until` must still seal the windows that it is in, however late they end.
                if (want != null || (time >= member.until() && topic.counts(member, question.window()))) {
                    windows++;
                }
                if (want != null && want.ask.restart()) {
                    unsent.add(question.board());
                }
            }
        }
        Stream<Question> withSite = topics.all().stream()
                .flatMap(topic -> topic.questions().values().stream())
                .filter(question ->
                        question.groupsToMerge() > 0 && question.topic().restsOn(site, question.window()));
        return new Backlog.Debt(windows, unsent, evaluator.millisToMerge(withSite));
    }
}
