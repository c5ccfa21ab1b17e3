package skycube.hub.answers;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.links.Announcement;
import skycube.hub.links.MissedReports;
import skycube.hub.links.Peer;
import skycube.hub.model.Store;
import skycube.wire.Message.ForgottenUpTo;

/**
 * Tells which final answers may have been lost with both hubs' disks, and cannot be made the same again: those with a site that
 * has since been written off, or has lost records. Each hub knows up to when its own disk may lack finals, and tells the other.
 * One lost disk is enough if the other hub was away before, as {@link MissedReports} tells.
 *
 * <pre>
 * 'G'     the time up to which this disk may lack finals that were given
 * 'G' 'o' the same of the other hub's disk, as last heard while this one lacked any
 * </pre>
 */
final class ForgottenFinals {
    private static final byte[] KEY = {'G'};
    private static final byte[] OTHER_HUBS_KEY = {'G', 'o'};

    private final Store store;
    private final Announcement<ForgottenUpTo> announcement;
    private final Peer peer;
    private final MissedReports missed;
    private long upTo;
    private long otherHubsUpTo;
    private long fleetVersion;

    private @Nullable ForgottenUpTo heard;

    ForgottenFinals(Store store, Peer peer, MissedReports missed) {
        this.store = store;
        this.missed = missed;
        announcement = new Announcement<>(peer);
        this.peer = peer;
        upTo = load(KEY);
        otherHubsUpTo = load(OTHER_HUBS_KEY);
    }

    void onFleet(long version) {
        fleetVersion = version;
    }

    /** The disk has turned out to be empty or old. The write of the fleet that follows makes the note last. */
    void onDiskFoundOld(long time) {
        save(Math.max(upTo, time));
    }

    /** This hub now has every final that the other has. */
    void onRecovered() {
        peersUpTo().ifPresent(theirs -> save(Math.min(upTo, theirs)));
    }

    /**
     * Whether this hub still lacks finals, and the other's word has changed since the last call. That hub may have run on a
     * wrong folder, and now be back on its own, with the finals that it has denied.
     */
    boolean hasOtherHubChangedDisks() {
        long theirs = peersUpTo().orElse(otherHubsUpTo);
        if (upTo == Long.MIN_VALUE || theirs == otherHubsUpTo) {
            return false;
        }
        otherHubsUpTo = theirs;
        put(OTHER_HUBS_KEY, theirs);
        return true;
    }

    void onPeersWord(ForgottenUpTo word) {
        heard = word;
    }

    void poll(Now now) {
        announcement.keepTold(new ForgottenUpTo(fleetVersion, upTo), now);
    }

    /** Whether the window may have had another final than it would get now, for all that this hub has heard. */
    boolean mayInclude(PendingAnswer question) {
        if (!question.needsPeersWord()) {
            return false;
        }
        if (question.sharedPlan().mayHaveLostFinal(question.window(), missed::lostUpTo)
                || question.sharedPlan().mayHaveLostHiddenFinal(question.window(), missed::lostWhileHiddenUpTo)) {
            return true;
        }
        long bothUpTo = Math.min(upTo, peersUpTo().orElse(Long.MAX_VALUE));
        return question.window().end() <= bothUpTo
                && question.sharedPlan().wasAskedBefore(question.window(), bothUpTo)
                && question.sharedPlan().mayHaveHadOtherFinal(question.window());
    }

    /** Whether that is so, and the other hub has said that it neither has that final nor would know of it. */
    boolean includes(PendingAnswer question) {
        return mayInclude(question)
                && (peer.name().isEmpty() || (peersUpTo().isPresent() && !question.isUnsettledAtPeer()));
    }

    /** A hub that lacks the newest fleet has yet to find out whether its disk is old. */
    private OptionalLong peersUpTo() {
        return heard != null && heard.fleetVersion() == fleetVersion
                ? OptionalLong.of(heard.time())
                : OptionalLong.empty();
    }

    private void save(long time) {
        upTo = time;
        put(KEY, time);
    }

    private long load(byte[] key) {
        return store.get(key) instanceof byte[] stored ? new ByteReader(stored).signed() : Long.MIN_VALUE;
    }

    private void put(byte[] key, long time) {
        store.write(List.of(new Store.Put(key, new ByteWriter().signed(time).toArray())));
    }
}
