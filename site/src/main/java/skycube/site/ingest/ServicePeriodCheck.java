package skycube.site.ingest;

import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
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
 * Passes a batch on to the log only if all its records are booked within the site's time in service. A record outside it would count
 * in the windows that reach into that time and in no others, so its producer could neither drop it nor send it elsewhere.
 *
 * <p>The parser rejects the lines from {@link #endOfService} on. A batch with a record from before {@code since} waits until the seal
 * has passed that time. Every batch is refused once the site is written off.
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

    /** From when the site is retired or written off, or {@link Long#MAX_VALUE}. */
    public long endOfService() {
        FleetSite site = member.get();
        return Math.min(site.until(), writtenOffFrom(site));
    }

    public boolean hasRecordOutside(Batch batch, long sealed) {
        return outside(member.get(), batch, sealed) > 0;
    }

    public CompletableFuture<Outcome> append(Submission submission) {
        FleetSite site = member.get();
        CompletableFuture<Outcome> outcome = refusalOf(submission, site)
                .map(refusal -> repeatOrRefuse(submission, refusal))
                .orElseGet(() -> log.apply(takesLeases() ? submission : submission.withRenewal(null)));
        return outcome.thenApply(
                given -> given instanceof Receipt receipt ? withUncounted(receipt, submission.batch(), site) : given);
    }

    /** A batch that is sent again may have been saved before the site's time in service was cut short. */
    private static Receipt withUncounted(Receipt receipt, Batch batch, FleetSite site) {
        int inside = batch.size() - outside(site, batch, receipt.sealedBefore());
        return isInServiceFrom(site, receipt.sealedBefore())
                ? receipt
                : receipt.withUncounted(Math.max(0, receipt.saved() - inside));
    }

    private Optional<Refusal> refusalOf(Submission submission, FleetSite site) {
        Batch batch = submission.batch();
        long sealed = sealedBefore.getAsLong();
        long writtenOffFrom = writtenOffFrom(site);
        boolean isWrittenOff = submission.context().clockMillis() >= writtenOffFrom;
        int outside = outside(site, batch, sealed);
        if (batch.size() == 0 || (!isWrittenOff && outside == 0)) {
            return Optional.empty();
        }
        if (!isWrittenOff && bookedTimes(batch, sealed).anyMatch(time -> time < site.since())) {
            return Optional.of(refusal(Trouble.NOT_YET_IN_SERVICE, "is in service only from", site.since()));
        }
        if (!isWrittenOff && outside < batch.size()) {
            return Optional.of(Refusal.OUTDATED);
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
        return isInServiceFrom(site, sealedBefore)
                ? 0
                : (int) bookedTimes(batch, sealedBefore)
                        .filter(time -> !site.isInServiceAt(time))
                        .count();
    }

    private static boolean isInServiceFrom(FleetSite site, long time) {
        return site.isInServiceAt(time) && site.isInServiceAt(Column.MAX_TIME);
    }

    private static LongStream bookedTimes(Batch batch, long sealedBefore) {
        return Arrays.stream(batch.times(), 0, batch.size()).map(time -> Math.max(time, sealedBefore));
    }

    private static long writtenOffFrom(FleetSite site) {
        return site.writeOff().map(FleetSite.WriteOff::from).orElse(Long.MAX_VALUE);
    }
}
