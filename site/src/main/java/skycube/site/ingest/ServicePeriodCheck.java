package skycube.site.ingest;

import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteLog.Trouble;
import skycube.wire.FleetSite;

/**
 * Passes batches on to the log, so that no receipt lets a producer believe that records count which do not. It refuses a batch
 * of which no record would count, and every batch once the site is written off. A batch that straddles the site's {@code since}
 * or {@code until} is saved for the sake of its other records, and its receipt says how many do not count.
 */
public final class ServicePeriodCheck {
    private final Batch noRecords;
    private final Supplier<FleetSite> member;
    private final LongSupplier sealedBefore;
    private final Function<Submission, CompletableFuture<Outcome>> log;

    /** @param member what the fleet says of this site, as far as the site has heard */
    public ServicePeriodCheck(
            Schema schema,
            Supplier<FleetSite> member,
            LongSupplier sealedBefore,
            Function<Submission, CompletableFuture<Outcome>> log) {
        noRecords = new BatchBuilder(schema).build();
        this.member = member;
        this.sealedBefore = sealedBefore;
        this.log = log;
    }

    /** Records from before {@code since} are refused until the seal has passed it, so a lease must not hold the seal there. */
    public boolean takesLeases() {
        return sealedBefore.getAsLong() >= member.get().since();
    }

    public CompletableFuture<Outcome> append(Submission submission) {
        FleetSite site = member.get();
        CompletableFuture<Outcome> outcome = refusalOf(submission, site)
                .map(refusal -> repeatOrRefuse(submission, refusal))
                .orElseGet(() -> log.apply(takesLeases() ? submission : submission.withRenewal(null)));
        return outcome.thenApply(given -> given instanceof Receipt receipt
                ? receipt.withUncounted(
                        Math.min(receipt.saved(), outside(site, submission.batch(), receipt.sealedBefore())))
                : given);
    }

    private Optional<Refusal> refusalOf(Submission submission, FleetSite site) {
        Batch batch = submission.batch();
        long sealed = sealedBefore.getAsLong();
        long writtenOffFrom = site.writeOff().map(FleetSite.WriteOff::from).orElse(Long.MAX_VALUE);
        boolean isWrittenOff = submission.context().clockMillis() >= writtenOffFrom;
        if (batch.size() == 0 || (!isWrittenOff && outside(site, batch, sealed) < batch.size())) {
            return Optional.empty();
        }
        if (!isWrittenOff && Math.max(batch.times()[0], sealed) < site.since()) {
            return Optional.of(refusal(Trouble.NOT_YET_IN_SERVICE, "is in service only from", site.since()));
        }
        return Optional.of(
                isWrittenOff || writtenOffFrom < site.until()
                        ? refusal(Trouble.WRITTEN_OFF, "is written off from", writtenOffFrom)
                        : refusal(Trouble.RETIRED, "is retired from", site.until()));
    }

    private static Refusal refusal(Trouble trouble, String state, long time) {
        return new Refusal(
                trouble,
                "this site %s %s, so no answer would count these records. Keep them, or send them to another site"
                        .formatted(state, Instant.ofEpochMilli(time)));
    }

    /** Without its records, a batch only asks the log whether it was saved before, and so gets its first receipt again. */
    private CompletableFuture<Outcome> repeatOrRefuse(Submission batch, Refusal refusal) {
        return log.apply(batch.withBatch(noRecords).withRenewal(null))
                .thenApply(earlier -> earlier instanceof Receipt receipt && receipt.saved() == 0 ? refusal : earlier);
    }

    /** How many of the records would be booked outside the site's time in service. */
    private static int outside(FleetSite site, Batch batch, long sealedBefore) {
        if (site.isInServiceAt(sealedBefore) && site.isInServiceAt(Column.MAX_TIME)) {
            return 0;
        }
        return (int) Arrays.stream(batch.times(), 0, batch.size())
                .filter(time -> !site.isInServiceAt(Math.max(time, sealedBefore)))
                .count();
    }
}
