package skycube.app.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.OptionalLong;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.http.SiteHeaderCheck;
import skycube.site.Lease;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog;
import skycube.site.SiteLog.LeaseReceipt;
import skycube.site.ingest.ServicePeriodCheck;
import skycube.site.log.ReplicatedLog;
import skycube.site.log.state.LeaseSummary;

/** {@code /v1/leases}: a producer renews its lease or gives it back, and an operator lists the leases or ends one. */
record LeasesApi(String site, ReplicatedLog log, ServicePeriodCheck service, ReadBarrier barrier) {
    void renew(HttpCall call) throws IOException {
        String producer = producerOf(call);
        OptionalLong sequence = ProducerHeaders.sequence(call);
        OptionalLong sentThrough = ProducerHeaders.sentThrough(call);
        if (sequence.isEmpty() || sentThrough.isEmpty()) {
            throw new Problem(
                    400,
                    "send the number of your next batch as %s, and the time through which you have sent as %s"
                            .formatted(ProducerHeaders.SEQUENCE, ProducerHeaders.SENT_THROUGH));
        }
        SiteLog.Health health = log.health();
        if (health.role() == SiteLog.Role.NOT_SERVING && !service.takesLeases()) {
            // Until it has caught up, the node cannot tell whether the site's time in service has begun.
            throw new Problem(503, health.detail() + "; try another node of the site");
        }
        var renewal = new LeaseRequest.Renew(
                producer, sequence.getAsLong(), sentThrough.getAsLong(), call.peer(), log.clockMillis());
        try (var _ = log.expect()) {
            reply(
                    call,
                    producer,
                    service.takesLeases() ? commit(renewal) : new LeaseReceipt(null, false, log.sealedBefore()));
        }
    }

    /** With a sequence number it is the producer that gives its lease back. Without, somebody ends it in its absence. */
    void end(HttpCall call) throws IOException {
        String producer = producerOf(call);
        OptionalLong sequence = ProducerHeaders.sequence(call);
        SiteLog.Outcome outcome = commit(
                sequence.isPresent()
                        ? new LeaseRequest.GiveBack(producer, sequence.getAsLong())
                        : new LeaseRequest.End(producer));
        if (outcome instanceof LeaseReceipt receipt && !receipt.isKnown()) {
            throw new Problem(404, "%s has no lease at %s; GET /v1/leases lists them".formatted(producer, site));
        }
        reply(call, producer, outcome);
    }

    /** The one that is furthest behind comes first. */
    void list(HttpCall call) throws IOException, InterruptedException {
        SiteHeaderCheck.requireSite(call, site);
        long sealedBefore =
                barrier.await(Long.MAX_VALUE, ReadBarrier.LIMIT_MILLIS).sealedBefore();
        long clock = log.clockMillis();
        LeaseSummary summary = log.leaseSummary();
        ObjectNode reply = Json.object()
                .put("site", site)
                .put("clock", clock)
                .put("sealed_before", sealedBefore)
                .put("producer_wait_ms", log.settings().producerWaitMillis());
        var leases = reply.putArray("leases");
        log.leases().stream()
                .sorted(Comparator.comparingLong(Lease::sentThrough).thenComparing(Lease::producer))
                .forEach(lease -> leases.addObject()
                        .put("producer", lease.producer())
                        .put("address", lease.address())
                        .put("sent_through", lease.sentThrough())
                        .put("renewed_at", lease.renewedAt())
                        .put("state", stateOf(lease, summary, clock)));
        call.reply(200, reply);
    }

    private static String stateOf(Lease lease, LeaseSummary summary, long clock) {
        if (lease.holdsFrom() < summary.runOutBefore()) {
            return "overdue";
        }
        return lease.holdsFrom() < clock - LeaseSummary.SILENT_AFTER_MILLIS ? "silent" : "current";
    }

    private String producerOf(HttpCall call) {
        SiteHeaderCheck.requireSite(call, site);
        return ProducerHeaders.leaseName(call.segment("name"));
    }

    private SiteLog.Outcome commit(LeaseRequest request) {
        SiteLog.Outcome outcome = log.changeLease(request).join();
        if (outcome instanceof SiteLog.Refusal refusal) {
            throw RefusalReplies.problemOf(refusal, "the change of the lease");
        }
        return outcome;
    }

    private void reply(HttpCall call, String producer, SiteLog.Outcome outcome) throws IOException {
        call.reply(
                200,
                outcome instanceof SiteLog.Conflict(long newest, var _)
                        ? replyTo(producer, new LeaseReceipt(null, true, log.sealedBefore()))
                                .put("sequence", newest)
                        : replyTo(producer, (LeaseReceipt) outcome));
    }

    private ObjectNode replyTo(String producer, LeaseReceipt receipt) {
        Lease lease = receipt.lease();
        return Json.object()
                .put("producer", producer)
                .put("held", lease != null)
                .put("sent_through", lease == null ? null : lease.sentThrough())
                .put("sealed_before", receipt.sealedBefore())
                .put("producer_wait_ms", log.settings().producerWaitMillis())
                .put("clock", log.clockMillis());
    }
}
