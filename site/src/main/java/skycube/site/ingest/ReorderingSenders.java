package skycube.site.ingest;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import skycube.formats.LineFormat;

/**
 * Remembers whose last {@code #Fields} line had as many columns as the format's own names, and differed from those. Such a sender's
 * lines are rejected unless their batch has a header. Only this node knows, and only while it runs. Safe for any thread.
 */
final class ReorderingSenders {
    /** Beyond this many, the oldest is forgotten. */
    private static final int MAX_SENDERS = 10_000;

    private final SequencedSet<String> senders = new LinkedHashSet<>();

    /** A reader for one of that sender's bodies. */
    synchronized LineFormat readerFor(String sender, LineFormat format) {
        return senders.contains(sender) ? format.withUnknownColumns() : format.fresh();
    }

    /** Takes that reader back if the body had a header. */
    synchronized void learnFrom(String sender, LineFormat reader) {
        if (reader.contradictsOwnNames()) {
            senders.addLast(sender);
        } else {
            senders.remove(sender);
        }
        if (senders.size() > MAX_SENDERS) {
            senders.removeFirst();
        }
    }
}
