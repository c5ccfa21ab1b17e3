package skycube.lab.sim;

import java.util.OptionalLong;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.QueryOptions;

/**
 * A query, and what its operator does with it.
 *
 * @param putAt like {@code deleteAt} and {@code since}, a wall time
 * @param streamed whether it is read as a stream rather than polled
 */
public record StandingQuery(
        QueryModel question,
        long windowMillis,
        long slideMillis,
        long refreshMillis,
        boolean bounded,
        long putAt,
        OptionalLong since,
        OptionalLong deleteAt,
        boolean streamed,
        Readers readers) {
    /** Whether somebody always reads it, and if not, whether it is put with {@code "live": "on_demand"}. */
    public enum Readers {
        CONSTANT,
        OCCASIONAL,
        OCCASIONAL_ON_DEMAND
    }

    /** One that is always read. */
    public StandingQuery(
            QueryModel question,
            long windowMillis,
            long slideMillis,
            long refreshMillis,
            boolean bounded,
            long putAt,
            OptionalLong since,
            OptionalLong deleteAt,
            boolean streamed) {
        this(
                question,
                windowMillis,
                slideMillis,
                refreshMillis,
                bounded,
                putAt,
                since,
                deleteAt,
                streamed,
                Readers.CONSTANT);
    }

    /** Put at the start, kept to the end, and read as a stream. */
    public static StandingQuery of(QueryModel question, int windowSeconds) {
        return new StandingQuery(
                question,
                windowSeconds * 1_000L,
                windowSeconds * 1_000L,
                5_000,
                false,
                VirtualTimeScheduler.EPOCH,
                OptionalLong.empty(),
                OptionalLong.empty(),
                true);
    }

    public StandingQuery asBounded() {
        return new StandingQuery(
                question, windowMillis, slideMillis, refreshMillis, true, putAt, since, deleteAt, streamed, readers);
    }

    public StandingQuery refreshedEvery(int seconds) {
        return new StandingQuery(
                question,
                windowMillis,
                slideMillis,
                seconds * 1_000L,
                bounded,
                putAt,
                since,
                deleteAt,
                streamed,
                readers);
    }

    StandingQuery readBy(Readers others) {
        return new StandingQuery(
                question, windowMillis, slideMillis, refreshMillis, bounded, putAt, since, deleteAt, streamed, others);
    }

    boolean isOnDemand() {
        return readers == Readers.OCCASIONAL_ON_DEMAND;
    }

    QueryRequest request(String name) {
        return new QueryRequest(
                        name, question.sql(), windowMillis, slideMillis, refreshMillis, bounded, since, "simulator")
                .withOptions(new QueryOptions(isOnDemand(), OptionalLong.empty()));
    }

    @Override
    public String toString() {
        return "%s; window %d s, slide %d s, refresh %d s%s; %s; put at %s%s%s"
                .formatted(
                        question.sql(),
                        windowMillis / 1_000,
                        slideMillis / 1_000,
                        refreshMillis / 1_000,
                        bounded ? ", bounded" : "",
                        (streamed ? "streamed" : "polled") + (readers == Readers.CONSTANT ? "" : ", " + readers),
                        VirtualTimeScheduler.format(putAt),
                        since.isEmpty() ? "" : " since " + VirtualTimeScheduler.format(since.getAsLong()),
                        deleteAt.isEmpty() ? "" : ", deleted at " + VirtualTimeScheduler.format(deleteAt.getAsLong()));
    }
}
