package skycube.site.views;

/** Which of a {@link Chunk}'s parts a reader needs. It may find the other empty. */
enum ChunkPartSelector {
    TOTALS,
    VALUES,
    BOTH
}
