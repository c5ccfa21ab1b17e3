package skycube.shipper;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.FileFingerprintClient;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.shipper.state.PendingBatch;
import skycube.shipper.state.ShipperCheckpoint;

/**
 * Sends the pending batch until a site has accepted or refused it. Only the site that may have saved a batch can
 * recognise a retry, so a batch goes to another site only if it was never sent.
 */
record BatchDelivery(
        ShipperCheckpoint checkpoint,
        RetryingSender sender,
        FileFingerprintClient fingerprints,
        ReadAhead readAhead,
        UncertainLinesPolicy whenUnsure) {
    /**
     * Returns a receipt, or that the site is out of service, or the other site to which the operator does not want the batch to go.
     *
     * @param isUnsent whether no site can have the batch yet
     */
    BatchVerdict deliver(boolean isUnsent, OptionalLong sentThroughMillis) throws IOException, InterruptedException {
        PendingBatch pending = checkpoint.pending();
        var batch = new Batch(
                checkpoint.producer(), checkpoint.openSequence(), checkpoint.site(), pending.body(), sentThroughMillis);
        BatchVerdict verdict = readAhead.during(() -> {
            Optional<BatchVerdict> other = fingerprints.set(pending.marksToSet(), batch.site());
            return other.isPresent() ? other.get() : sender.deliver(batch);
        });
        if (verdict instanceof BatchVerdict.OtherSite(String name, boolean wasFirstAttempt)
                && (batch.site().equals(Batch.NO_SITE) || (isUnsent && wasFirstAttempt) || decideToMove(name))) {
            bindTo(name);
            return deliver(true, sentThroughMillis);
        }
        if (verdict instanceof BatchVerdict.OutOfService) {
            bindTo(Batch.NO_SITE);
        }
        return verdict;
    }

    private void bindTo(String site) throws IOException {
        checkpoint.bindTo(site);
        checkpoint.save();
    }

    private boolean decideToMove(String otherSite) {
        return whenUnsure.decide(
                "--to names a node of the site %s, but the last batch went to %s, which may have saved it"
                        .formatted(otherSite, checkpoint.site()),
                ("Run once more with --once and only the nodes of %s. If that site is gone, start once with"
                                + " --when-unsure=send, which may save the batch twice, or --when-unsure=skip,"
                                + " which may lose it")
                        .formatted(checkpoint.site()));
    }
}
