package skycube.shipper.delivery;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.TreeMap;

/** What a site has made of a batch. */
public sealed interface BatchVerdict {
    /** A node turned the batch away, unread, because it belongs to this site and the batch does not. */
    record OtherSite(String name, boolean wasFirstAttempt) implements BatchVerdict {}

    /**
     * No answer would count the batch's records. The site has not saved it, now or at an earlier try.
     *
     * @param isForGood whether the site is retired or written off, as opposed to not in service yet
     */
    record OutOfService(String detail, boolean isForGood) implements BatchVerdict {}

    /** The batch's good lines are saved, if it had any. Lines are numbered from 1. */
    record Receipt(JsonNode json, boolean hasSavedAny) implements BatchVerdict {
        public int rejectedCount() {
            return json.path("rejected_count").asInt();
        }

        /** It is 0 if the site does not tell. */
        public long sealedBeforeMillis() {
            return json.path("sealed_before").asLong();
        }

        /** The reasons for the first hundred rejected lines. */
        public TreeMap<Integer, String> errors() {
            var errors = new TreeMap<Integer, String>();
            json.path("rejected")
                    .forEach(each -> errors.put(
                            each.path("line").asInt(), each.path("error").asText()));
            return errors;
        }

        public BitSet rejectedLines() {
            var lines = new BitSet();
            errors().keySet().forEach(lines::set);
            json.path("rejected_lines")
                    .forEach(range ->
                            lines.set(range.path(0).asInt(), range.path(1).asInt() + 1));
            return lines;
        }

        /** Whether some saved records lie outside the site's time in service. */
        public boolean hasUncounted() {
            return json.path("uncounted").asLong() > 0;
        }

        /** Whether a saved record with that time counts. Only a receipt that {@link #hasUncounted} tells. */
        public boolean counts(long millis) {
            JsonNode service = json.path("in_service");
            long booked = Math.max(millis, sealedBeforeMillis());
            return booked >= service.path("since").asLong(0)
                    && booked < service.path("until").asLong(Long.MAX_VALUE);
        }
    }
}
