package skycube.hub.ledger;

import skycube.hub.ledger.SiteQuota.Usage;

/**
 * What one window costs, and which site is charged for it. A site that has caused more than half of its growth is that site.
 * It is found by a weighted majority vote, which takes no memory for each site. It is not stored.
 */
final class WindowCostAttribution {
    /** For its entry in the {@link WindowCache}. */
    static final long INDEX_BYTES = 200;

    private String site = "";
    private long lead;
    private long peakBytes;
    private long diskBytes;
    private long pinnedBytes;

    /** Empty if the window has not grown since the hub started. */
    String site() {
        return site;
    }

    Usage usage() {
        return new Usage(diskBytes, INDEX_BYTES + pinnedBytes);
    }

    boolean pinsHeap() {
        return pinnedBytes > 0;
    }

    /** Makes it that site's, as when the site's coverage mark alone keeps an entry for the window. */
    void assignTo(String owner) {
        site = owner;
    }

    /**
     * A window shrinks whenever its entries are rewritten, so only what lies above its peak counts as growth.
     *
     * @param pinned what it needs of the heap, if that is too much for loading it on demand to help
     */
    void onApplied(String cause, long bytesBefore, long bytesAfter, long pinned) {
        peakBytes = Math.max(peakBytes, bytesBefore);
        long growth = Math.max(0, bytesAfter - peakBytes);
        peakBytes = Math.max(peakBytes, bytesAfter);
        diskBytes += growth;
        pinnedBytes = pinned;
        lead += cause.equals(site) ? growth : -growth;
        if (lead < 0 || site.isEmpty()) {
            site = cause;
            lead = Math.abs(lead);
        }
    }
}
