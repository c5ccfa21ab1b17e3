package skycube.site.log.state;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Sender;

/**
 * Remembers the fingerprints that clients have given the site. A shipper gives one for each file whose lines it sends,
 * so that it can notice when it has lost its own state. They are kept apart from the producers' names, so no number of
 * them crowds out a producer.
 */
final class ClientFingerprintTable {
    /** At most 12 MB, with the longest names. Beyond this many, the oldest mark is forgotten early. */
    static final int MAX_MARKS = 50_000;

    /** The time at which each mark was last set, the oldest first. */
    private final LinkedHashMap<String, Long> setAt = new LinkedHashMap<>();

    /** The number of the request that first set each mark. No checkpoint has these, since they serve only to recognise a prompt retry. */
    private final Map<String, Long> firstSetBy = new HashMap<>();

    /**
     * Number 0 asks for the mark, and 1 sets it. Any other does both in one step, and from 3 on a repeat is no conflict.
     *
     * @return the conflict, which has the number that first set the mark, or 1 if that is not known
     */
    Optional<Conflict> take(Sender request, long nowMillis) {
        String name = request.producer();
        boolean wasSet = setAt.containsKey(name);
        long first = firstSetBy.getOrDefault(name, 1L);
        if (request.sequence() > 0) {
            set(name, nowMillis);
        }
        if (!wasSet && request.sequence() > 2) {
            firstSetBy.put(name, request.sequence());
        }
        return wasSet && request.sequence() != 1 && request.sequence() != first
                ? Optional.of(new Conflict(first))
                : Optional.empty();
    }

    private void set(String name, long nowMillis) {
        setAt.putLast(name, nowMillis);
        if (setAt.size() > MAX_MARKS) {
            forgetOldest();
        }
    }

    void forgetOld(long sealedBefore) {
        while (!setAt.isEmpty()
                && setAt.firstEntry().getValue() < sealedBefore - ProducerDeduplicationTable.MEMORY_MILLIS) {
            forgetOldest();
        }
    }

    private void forgetOldest() {
        firstSetBy.remove(setAt.pollFirstEntry().getKey());
    }

    void write(ByteWriter out) {
        out.list(setAt.entrySet(), mark -> out.text(mark.getKey()).varint(mark.getValue()));
    }

    void read(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            set(in.text(), in.varint());
        }
    }
}
