package skycube.site.log.state;

import java.util.LinkedHashMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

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

    boolean contains(String name) {
        return setAt.containsKey(name);
    }

    void set(String name, long nowMillis) {
        setAt.putLast(name, nowMillis);
        if (setAt.size() > MAX_MARKS) {
            setAt.pollFirstEntry();
        }
    }

    void forgetOld(long sealedBefore) {
        while (!setAt.isEmpty()
                && setAt.firstEntry().getValue() < sealedBefore - ProducerDeduplicationTable.MEMORY_MILLIS) {
            setAt.pollFirstEntry();
        }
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
