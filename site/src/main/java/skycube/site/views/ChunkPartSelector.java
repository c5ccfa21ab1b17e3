package skycube.site.views;

/** Which parts of an {@link skycube.cube.aggregate.EncodedTotals} a reader needs. It may find the other part empty. */
enum ChunkPartSelector {
    TOTALS,
    VALUES,
    BOTH
}
