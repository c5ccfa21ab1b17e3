package skycube.site.ingest;

import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteLog.Trouble;
import skycube.wire.FleetSite;

/**
 * Passes batches on to the log, so that no receipt lets a producer believe that records count which do not. A site that is
 * written off saves no new records. Before its {@code since} and after its {@code until} it saves them, and says how many.
 */
public final class ServicePeriodCheck {
    private final Batch noRecords;
    private final Supplier<FleetSite> member;
    private final Function<Submission, CompletableFuture<Outcome>> log;

    /** @param member what the fleet says of this site, as far as the site has heard */
    public ServicePeriodCheck(
            Schema schema, Supplier<FleetSite> member, Function<Submission, CompletableFuture<Outcome>> log) {
        noRecords = new BatchBuilder(schema).build();
        this.member = member;
        this.log = log;
    }

    public CompletableFuture<Outcome> append(Submission submission) {
        FleetSite site = member.get();
        CompletableFuture<Outcome> outcome = site.writeOff()
                .filter(off ->
                        submission.batch().size() > 0 && submission.context().clockMillis() >= off.from())
                .map(off -> repeatOrRefuse(submission, off))
                .orElseGet(() -> log.apply(submission));
        return outcome.thenApply(given -> given instanceof Receipt receipt
                ? receipt.withUncounted(uncounted(site, submission.batch(), receipt))
                : given);
    }

    /** Without its records, a batch only asks the log whether it was saved before, and so gets its first receipt again. */
    private CompletableFuture<Outcome> repeatOrRefuse(Submission batch, FleetSite.WriteOff writeOff) {
        var refusal = new Refusal(
                Trouble.WRITTEN_OFF,
                "this site is written off from %s, so no answer would count new records. Send them to another site"
                        .formatted(Instant.ofEpochMilli(writeOff.from())));
        return log.apply(new Submission(
                        batch.sender(), noRecords, batch.rejected(), batch.rejectedCount(), batch.context()))
                .thenApply(earlier -> earlier instanceof Receipt receipt && receipt.saved() == 0 ? refusal : earlier);
    }

    private static int uncounted(FleetSite site, Batch batch, Receipt receipt) {
        long outside = Arrays.stream(batch.times(), 0, batch.size())
                .filter(time -> !site.isInServiceAt(Math.max(time, receipt.sealedBefore())))
                .count();
        return (int) Math.min(outside, receipt.saved());
    }
}
