package skycube.hub.links;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import skycube.cube.Now;
import skycube.hub.model.JudgedWindows;
import skycube.wire.PeerMessage.RuleJudged;
import skycube.wire.PeerMessage.WindowsJudged;
import skycube.wire.Session;

/**
 * Lets the hubs tell each other which windows of each rule they have judged, so that one which comes back does not page for those again.
 * A hub is told only of the windows that began before its return, so the messages soon cease. Rules are known by their queries' ids.
 */
public final class JudgedWindowsExchange {
    private static final int RULES_PER_MESSAGE = 1_000;

    private Map<Long, JudgedWindows> own = Map.of();
    private final Map<Long, JudgedWindows> told = new HashMap<>();
    private final Map<Long, JudgedWindows> heard = new HashMap<>();
    private boolean mayHaveNews;

    /** The order of the map is that of the messages. */
    public void setOwn(Map<Long, JudgedWindows> byRule) {
        own = byRule;
        told.keySet().retainAll(own.keySet());
        mayHaveNews = true;
    }

    /** What the other hub has said since the last call, also in a session that has ended. */
    public Map<Long, JudgedWindows> takeHeard() {
        Map<Long, JudgedWindows> news = Map.copyOf(heard);
        heard.clear();
        return news;
    }

    void onMessage(WindowsJudged message) {
        for (RuleJudged rule : message.rules()) {
            var windows = new JudgedWindows(rule.finalsBefore(), rule.settledBefore(), message.lackingSites());
            heard.merge(rule.queryId(), windows, JudgedWindows::updatedBy);
        }
    }

    void onSessionChanged() {
        told.clear();
        mayHaveNews = true;
    }

    /** @param peerPresentSince see {@link AlertingUptimeExchange#peers} */
    void poll(Session session, long peerPresentSince, Now now) {
        if (!mayHaveNews) {
            return;
        }
        mayHaveNews = false;
        var news = new LinkedHashMap<Long, JudgedWindows>();
        own.forEach((rule, all) -> {
            JudgedWindows needed = all.upTo(peerPresentSince);
            if (!needed.equals(told.getOrDefault(rule, JudgedWindows.NONE))) {
                news.put(rule, needed);
            }
        });
        told.putAll(news);
        news.entrySet().stream()
                .collect(groupingBy(
                        rule -> rule.getValue().lackingSites(),
                        LinkedHashMap::new,
                        mapping(
                                rule -> new RuleJudged(
                                        rule.getKey(),
                                        rule.getValue().finalsBefore(),
                                        rule.getValue().settledBefore()),
                                toList())))
                .forEach((lackingSites, rules) -> send(lackingSites, rules, session, now));
    }

    private static void send(List<String> lackingSites, List<RuleJudged> rules, Session session, Now now) {
        rules.stream()
                .gather(Gatherers.windowFixed(RULES_PER_MESSAGE))
                .forEach(some -> session.send(new WindowsJudged(lackingSites, some), now));
    }
}
