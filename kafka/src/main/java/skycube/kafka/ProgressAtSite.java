package skycube.kafka;

import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * What the site knows of a partition. The group commits each step before the site hears of it, so the site is ahead only
 * of a group that has lost offsets.
 *
 * @param savedTo where the newest batch ends of which the site has saved records, or 0
 * @param noted the newest {@link Progress#done} that the site was told, or -1
 * @param notedBatchEnd the newest {@link Progress#batchEnd} of a batch that the site was told of, or 0
 * @param renewedAt an offset up to which all was done when the lease was last renewed, or -1
 */
record ProgressAtSite(long savedTo, long noted, long notedBatchEnd, long renewedAt) {
    /**
     * Where to go on. It is empty if Kafka has lost what a member had committed, and so perhaps records too.
     *
     * @param rejectedTo gives the offset after the partition's last record in the rejected topic, or 0
     */
    Optional<Progress> reconcile(Progress committed, String site, LongSupplier rejectedTo) {
        if (committed.isFromMember()) {
            boolean agrees =
                    noted <= committed.done() && (savedTo <= committed.done() || savedTo == committed.batchEnd());
            return agrees ? Optional.of(committed.withSite(site)) : Optional.empty();
        }
        if (!overrides(committed)) {
            return Optional.of(committed.withSite(site));
        }
        long end = Math.max(reached(), savedTo);
        if (noted < 0 || notedBatchEnd <= noted) {
            return Optional.of(Progress.at(end, site));
        }
        // A batch was under way, and may still be. Unless its rejected records were kept, it is sent again as it was.
        long keptTo = rejectedTo.getAsLong();
        return Optional.of(
                keptTo > noted
                        ? Progress.at(Math.max(end, keptTo), site)
                        : Progress.at(noted, site).withBatchTo(savedTo > noted ? savedTo : notedBatchEnd));
    }

    /** Whether the group has lost its offset and the site has no copy, as when the member or the site was of release 0.2.0. */
    boolean lacksNotesFor(Progress committed) {
        return noted < 0 && overrides(committed);
    }

    /** Whether, moreover, the newest batch's rejected records may not have been kept. */
    boolean lacksStartOfLastBatch(Progress committed) {
        return lacksNotesFor(committed) && renewedAt < savedTo;
    }

    private boolean overrides(Progress committed) {
        boolean isSetForward = committed.site().equals(Progress.SET_BY_HAND)
                && committed.done() > reached()
                && committed.done() >= savedTo;
        return !committed.isFromMember() && !isSetForward && (reached() >= 0 || savedTo > 0);
    }

    private long reached() {
        return noted < 0 ? renewedAt : noted;
    }
}
