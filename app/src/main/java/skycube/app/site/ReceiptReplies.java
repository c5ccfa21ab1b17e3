package skycube.app.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Rejection;
import skycube.wire.FleetSite;

/** Turns receipts into replies. */
final class ReceiptReplies {
    /**
     * Fluent Bit takes a reply of 4,096 bytes for a failure, and sends the saved batch again. This leaves room for the headers,
     * the other members, and a {@code detail} that repeats the first reason.
     */
    private static final int MAX_SHORT_LIST_BYTES = 2_500;

    private static final int MAX_SHORT_REASON_CHARS = 150;

    private ReceiptReplies() {}

    static ObjectNode toJson(Receipt receipt) {
        ObjectNode json = Json.object()
                .put("position", receipt.position())
                .put("saved", receipt.saved())
                .put("late", receipt.late())
                .put("sealed_before", receipt.sealedBefore())
                .putPOJO("rejected", receipt.rejected())
                .put("rejected_count", receipt.rejectedCount());
        return receipt.rejectedLines().isEmpty() ? json : json.putPOJO("rejected_lines", rangesOf(receipt));
    }

    /** If some records do not count, it also gives the site's time in service, from which the producer can tell which. */
    static ObjectNode toJson(Receipt receipt, FleetSite site) {
        ObjectNode json = toJson(receipt);
        if (receipt.uncounted() > 0) {
            ObjectNode period = json.put("uncounted", receipt.uncounted()).putObject("in_service");
            long until = Math.min(
                    site.until(), site.writeOff().map(FleetSite.WriteOff::from).orElse(Long.MAX_VALUE));
            if (site.since() != Long.MIN_VALUE) {
                period.put("since", site.since());
            }
            if (until != Long.MAX_VALUE) {
                period.put("until", until);
            }
        }
        return json;
    }

    static Problem noGoodLine(Receipt receipt) {
        String detail = receipt.rejected().stream()
                .findFirst()
                .map(first -> "no line is good; line %d: %s".formatted(first.line(), first.error()))
                .orElse("the body holds no records");
        return withBadLines(new Problem(400, detail), receipt);
    }

    static Problem problemOf(Conflict conflict) {
        Problem problem = new Problem(
                        409,
                        "this producer's newest batch has sequence " + conflict.newestSequence()
                                + ": send that very body again, or go on with a higher number")
                .with("newest_sequence", conflict.newestSequence());
        return conflict.ofSameNumber() instanceof Receipt receipt ? withBadLines(problem, receipt) : problem;
    }

    private static Problem withBadLines(Problem problem, Receipt receipt) {
        problem.with("rejected", receipt.rejected()).with("rejected_count", receipt.rejectedCount());
        return receipt.rejectedLines().isEmpty() ? problem : problem.with("rejected_lines", rangesOf(receipt));
    }

    /** Lists only as many bad lines as keep the whole reply under 4,096 bytes, and always the first. */
    static Receipt shortened(Receipt receipt) throws IOException {
        List<Rejection> all =
                receipt.rejected().stream().map(ReceiptReplies::shortened).toList();
        int listed = 0;
        for (int bytes = 0; listed < all.size(); listed++) {
            bytes += Json.MAPPER.writeValueAsBytes(all.get(listed)).length + 1;
            if (bytes > MAX_SHORT_LIST_BYTES) {
                break;
            }
        }
        return receipt.withRejected(all.subList(0, listed));
    }

    private static List<int[]> rangesOf(Receipt receipt) {
        return receipt.rejectedLines().stream()
                .map(range -> new int[] {range.first(), range.last()})
                .toList();
    }

    /** JSON may spell a character in six bytes, so this is at most 1,000. */
    private static Rejection shortened(Rejection bad) {
        String reason = bad.error();
        if (reason.length() <= MAX_SHORT_REASON_CHARS) {
            return bad;
        }
        int end = MAX_SHORT_REASON_CHARS - (Character.isLowSurrogate(reason.charAt(MAX_SHORT_REASON_CHARS)) ? 1 : 0);
        return new Rejection(bad.line(), reason.substring(0, end) + "...");
    }
}
