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
 */
record ProgressAtSite(long savedTo, long noted, long notedBatchEnd) {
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
        boolean isSetForward = committed.site().equals(Progress.SET_BY_HAND)
                && committed.done() > noted
                && committed.done() >= savedTo;
        if (isSetForward || (noted < 0 && savedTo == 0)) {
            return Optional.of(committed.withSite(site));
        }
        long end = Math.max(noted, savedTo);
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
}
