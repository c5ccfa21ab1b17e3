package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The part of a {@link QueryDefinition} that makes it a later definition of another query, from its first window on.
 *
 * <pre>
 * queryId:8 generation firstReplacedAt hub claimant:8 stage
 * </pre>
 *
 * @param queryId the id of the query's first definition, with which all later ones are deleted
 * @param generation it rises with each edit, but not with a lookup's new version, which therefore never undoes an edit
 * @param firstReplacedAt the first definition has no window from then on, even once those between have been cleared away
 * @param hub the one that proposed it
 * @param claimant the number under which that hub then {@linkplain skycube.wire.vote.FinalWindowClaims claimed} its finals
 */
public record Replacement(long queryId, long generation, long firstReplacedAt, String hub, long claimant, Stage stage) {
    /** An entry of a later stage takes the place of the same one of an earlier stage. */
    public enum Stage {
        /** It has no windows yet, but no earlier definition's window may become final that it would have. */
        PROPOSED,
        CONFIRMED,

        /** A hub has the finals of all earlier definitions, so sites need no longer total those as records come. */
        SETTLED
    }

    Replacement at(Stage next) {
        return new Replacement(queryId, generation, firstReplacedAt, hub, claimant, next);
    }

    void write(ByteWriter out) {
        out.fixed(queryId).varint(generation).signed(firstReplacedAt).text(hub);
        out.fixed(claimant).varint(stage.ordinal());
    }

    static Replacement read(ByteReader in) {
        return new Replacement(
                in.fixed(),
                in.varint(),
                in.signed(),
                in.text(),
                in.fixed(),
                Stage.values()[in.below(Stage.values().length)]);
    }
}
