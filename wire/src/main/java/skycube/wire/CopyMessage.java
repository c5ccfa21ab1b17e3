package skycube.wire;

import java.util.List;
import skycube.cube.Span;

/** The messages that copy final answers and sites' totals from one hub to the other. {@link CopyMessageFormats} has their bytes. */
public sealed interface CopyMessage extends Message {
    /**
     * Between hubs: the starts of hours of which the sender keeps finals beyond the retention.
     *
     * @param newestEnd none of the sender's finals is of a window that ends later
     */
    record HeldHours(List<Long> starts, long newestEnd) implements CopyMessage {}

    /** Between hubs: asks for one part of a final answer. */
    record FinalWanted(long plan, Span window, int part) implements CopyMessage {}

    /**
     * That part, or a piece of it. The pieces of one part come in order, with no other part's between them.
     *
     * @param offset where in the part these bytes begin
     * @param isLast whether the part ends with them
     * @param bytes empty if the hub does not have it
     */
    record FinalPart(long plan, Span window, int part, int offset, boolean isLast, byte[] bytes)
            implements CopyMessage {}

    /**
     * Between hubs: asks for all that is known of one site in one window. A hub that cannot give it says nothing.
     *
     * @param askedAt tells the parts of two copies of the same totals apart
     */
    record SiteTotalsWanted(long view, Span window, String site, long askedAt) implements CopyMessage {}

    /** The parts of one copy come in their order. Those of different copies take turns. */
    record SiteTotalsPart(SiteTotalsWanted request, int part, boolean isLast, byte[] bytes) implements CopyMessage {}
}
