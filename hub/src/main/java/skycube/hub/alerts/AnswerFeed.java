package skycube.hub.alerts;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import skycube.cube.Column;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.HubStatus;
import skycube.hub.model.JudgedWindows;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.SiteShares;
import skycube.wire.Fleet;
import skycube.wire.OverdueProducers;
import skycube.wire.QueryDefinition;

/** All that alerts need of a hub. Only the hub's thread calls it. */
public interface AnswerFeed {
    /**
     * What a query's SQL says about its alerts.
     *
     * @param groupColumns those of the answer's columns that say which group a row is
     * @param hasUpperLimit whether more records can make a row vanish, by raising a total over a limit or by bringing a new extreme
     * @param locations by their names, the group columns that give the site or region of all the records that decide a row
     * @param knowsSites false while the SQL may rule out some of the sites that its answers name. The rule then tolerates none
     */
    record Shape(
            List<String> groupColumns,
            boolean hasUpperLimit,
            Map<String, Column.Location> locations,
            BooleanSupplier knowsSites) {
        public Shape(List<String> groupColumns, boolean hasUpperLimit, Map<String, Column.Location> locations) {
            this(groupColumns, hasUpperLimit, locations, () -> true);
        }
    }

    /** Any thread may use it. */
    FailureBoundary failures();

    /** Tells the other hub since when this one has judged its rules without a break; the greatest long if it does not now. */
    void setPresentSince(long time);

    /**
     * What the other hub has passed to its own {@link #setPresentSince}, or the greatest long while it is out of reach.
     * Any thread may ask.
     */
    long twinPresentSince();

    /** Tells the other hub which windows this one has judged, by the id of each rule's query. */
    void setJudged(Map<Long, JudgedWindows> byRule);

    /** What the other hub has passed to its own {@link #setJudged}, as far as that is new since the last call. */
    Map<Long, JudgedWindows> takeTwinJudged();

    /** The elapsed time at which the other hub was last heard. */
    long twinHeardAt();

    /** While it is false, none of the following may be asked. */
    boolean isServing(Now now);

    HubStatus status(Now now);

    Fleet fleet();

    SiteShares shares();

    /** By site, as far as each has said. */
    Map<String, OverdueProducers> overdueProducers();

    /** The time that the cluster agrees on. */
    long time(Now now);

    /** The standing queries by name. It is the same object until one of them changes. */
    SortedMap<String, QueryDefinition> queries();

    /** All definitions of that one's query. Any thread may ask. */
    QueryHistory historyOf(QueryDefinition query);

    /** Why the query of that name lacks the answer of an open window or of one that has just ended, if it does. */
    Optional<String> failureOf(String name, Now now);

    /** Any thread may call it. */
    Shape shapeOf(QueryDefinition query);

    /**
     * Gives the follower the newest final answer, those that are not final, and every later revision. False if it cannot yet.
     *
     * @param from if present, it gets all the windows that start from then on, and no others
     */
    boolean follow(String name, OptionalLong from, AnswerFollower follower, Now now);

    /** Whether a query whose answers that one reads has been edited since it was cut, so that it has an upper limit or a value moves otherwise. Any thread may ask. */
    boolean readsLaterUpperLimit(QueryDefinition query);

    /** Answers a window that the definition does not have, as a one-time question would. It does not wait for missing sites. */
    CompletableFuture<Answer> ask(QueryDefinition query, Span window, Now now);

    /** From which start on this hub has itself made finals of the query since it started, if it has. */
    OptionalLong ownFinalsFrom(QueryDefinition query);
}
