package skycube.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.PossibleLosses;
import skycube.site.log.state.RaftTermEncoding;
import skycube.wire.LogHistory.Folders;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/** One history of a site's committed log. */
public final class SimulatedLog {
    private final List<Command> commands = new ArrayList<>();
    /** The state after all of the log, whichever nodes have got that far. */
    private final LogState state = new LogState(new MemoryRecords());

    private final TreeMap<Long, Long> sealPositions = new TreeMap<>();
    private long term;
    private Folders folders = Folders.OWN;

    /** What a backup of the site's folders would hold now. */
    public SimulatedLog copy() {
        var copy = new SimulatedLog();
        commands.forEach(copy::append);
        copy.term = term;
        return copy;
    }

    /** Does what the file {@code accept-data-loss} does to the next term. */
    public void acceptDataLoss() {
        term = RaftTermEncoding.afterAcceptedLoss(term);
    }

    /** The nodes will notice that their disks may be old, as after a reboot. Without this call or the next, they notice nothing. */
    public SimulatedLog onCopiedFolders() {
        folders = Folders.MAYBE_OLD;
        return this;
    }

    /** The nodes will know that their folders are copies. */
    public SimulatedLog onKnownCopies() {
        folders = Folders.COPIED;
        return this;
    }

    public boolean isPuttingOffRecords() {
        return state.isPuttingOffRecords();
    }

    public PossibleLosses possibleLosses() {
        return new PossibleLosses(state.hubCheckResults(), state.history(), state.catalog());
    }

    public long position() {
        return state.position();
    }

    /** The position of the first seal at or beyond that time, if there is one yet. */
    public Optional<Long> sealPosition(long millis) {
        return Optional.ofNullable(sealPositions.ceilingEntry(millis)).map(Map.Entry::getValue);
    }

    List<Command> commands() {
        return commands;
    }

    LogState state() {
        return state;
    }

    /** Only the next epoch begins on them. */
    Folders takeFolders() {
        Folders was = folders;
        folders = Folders.OWN;
        return was;
    }

    long nextTerm() {
        return ++term;
    }

    VoteReply vote(VoteRequest request) {
        commands.add(new Command.Vote(request));
        return state.vote(request);
    }

    Optional<SiteLog.Outcome> append(Command command) {
        commands.add(command);
        var outcome = state.apply(command);
        sealPositions.putIfAbsent(state.sealedBefore(), state.position());
        return outcome;
    }
}
