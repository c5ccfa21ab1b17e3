package skycube.site.log;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.site.SiteLog.Health;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Role;
import skycube.site.SiteLog.Trouble;
import skycube.site.log.raft.RunningRatisServer;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.OutcomeCodec;
import skycube.site.log.state.SiteSettings;
import skycube.wire.Catalog;
import skycube.wire.ControlMessageCodec;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/** Takes each kind of command to the leader's {@link Proposer}, past the checks that it must pass. Safe for any thread. */
final class CommandRouter {
    private final LogComponents parts;
    private final DiskHealthTracker diskHealth;
    private final BatchAdmissionControl admission;
    private final EpochStarter epochs;
    private final ReceiptPacer pacer;
    private volatile CompletableFuture<?> noting = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<?> remembering = CompletableFuture.completedFuture(null);
    private volatile boolean refusesForwarded;

    CommandRouter(LogComponents parts, DiskHealthTracker diskHealth) {
        this.parts = parts;
        this.diskHealth = diskHealth;
        admission = new BatchAdmissionControl(parts.environment.maxWaitingBytes(), parts.deadlines);
        epochs = new EpochStarter(parts.proposer);
        pacer = new ReceiptPacer(
                parts.config.listener()::backlogMillis,
                () -> parts.environment.now().elapsed());
    }

    long waitingBytes() {
        return admission.waitingBytes();
    }

    CompletableFuture<Outcome> submit(Supplier<Command> command) {
        Health health = parts.recovery.health();
        if (health.isElecting()) {
            return CompletableFuture.completedFuture(LeaderChangeRetrier.NO_LEADER);
        } else if (health.role() == Role.NOT_SERVING) {
            return CompletableFuture.completedFuture(
                    new Refusal(diskHealth.isDiskFull() ? Trouble.DISK_FULL : Trouble.UNAVAILABLE, health.detail()));
        }
        Command made = command.get();
        return admit(CommandCodec.encode(made), encoded -> route(made, encoded)).thenApply(OutcomeCodec::decode);
    }

    void remember(List<SignedEntry> entries) {
        List<SignedEntry> news =
                entries.stream().filter(entry -> !catalog().has(entry)).toList();
        if (!news.isEmpty() && remembering.isDone()) {
            var command = new Command.Remember(news, parts.siteNow().wall());
            remembering = route(command, CommandCodec.encode(command));
        }
    }

    CompletableFuture<VoteReply> vote(VoteRequest request) {
        // A vote passes neither admission nor the pacer, so a site votes while it is flooded, and from its disks'
        // reserve.
        return parts.leadingTerm().isEmpty()
                ? CompletableFuture.failedFuture(new IOException("this node does not lead"))
                : propose(CommandCodec.encode(new Command.Vote(request))).thenApply(ControlMessageCodec::decodeReply);
    }

    void forget(List<Long> digests) {
        if (parts.leadingTerm().isPresent() && remembering.isDone()) {
            remembering = propose(CommandCodec.encode(new Command.Forget(digests)));
        }
    }

    void note(HubCheckResults hubChecks) {
        if (!hubCheckResults().with(hubChecks).equals(hubCheckResults())
                && parts.leadingTerm().isPresent()
                && noting.isDone()) {
            noting = propose(CommandCodec.encode(new Command.NoteFleetNews(hubChecks)));
        }
    }

    CompletableFuture<byte[]> configure(SiteSettings changes) {
        return parts.supervisor
                .raft()
                .flatMap(parts.recovery::leader)
                .map(leader -> leader.configure(changes))
                .orElseGet(() -> proposeSettings(changes));
    }

    CompletableFuture<byte[]> proposeSettings(SiteSettings changes) {
        return parts.proposer.propose(CommandCodec.encode(new Command.Configure(changes)));
    }

    /** The other nodes then keep their batches for the next leader. */
    void refuseForwarded() {
        refusesForwarded = true;
    }

    CompletableFuture<byte[]> proposeForwarded(byte[] encoded) {
        if (refusesForwarded) {
            return CompletableFuture.completedFuture(OutcomeCodec.encode(LeaderChangeRetrier.NO_LEADER));
        }
        try {
            Command command = ForwardedCommands.decode(parts.config.schema(), encoded);
            return admit(encoded, _ -> proposePaced(command, encoded));
        } catch (IOException e) {
            return BatchAdmissionControl.refuse(Trouble.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    /** Returns the term, if this node leads. */
    OptionalLong beginEpochIfLeading() {
        OptionalLong term =
                parts.supervisor.raft().map(RunningRatisServer::leadingTerm).orElse(OptionalLong.empty());
        if (term.isPresent() && term.getAsLong() != parts.replica.summary().epochTerm()) {
            epochs.onLeading(term.getAsLong(), parts.siteNow().wall(), folders());
        }
        return term;
    }

    void releaseReceipts() throws InterruptedException {
        pacer.awaitDelayed();
        if (pacer.poll()) {
            parts.sealer.onReceiptsPaced(parts.siteNow());
        }
    }

    private LogHistory.Folders folders() {
        Stream<FolderOrigin> ofPeers = parts.peers.all().stream()
                .flatMap(peer -> peer.lastStatus().stream())
                .map(NodeStatus::folder);
        return FolderOrigin.ofSite(
                Stream.concat(Stream.of(parts.copies.origin()), ofPeers).toList());
    }

    private CompletableFuture<byte[]> admit(byte[] command, Function<byte[], CompletableFuture<byte[]>> route) {
        return diskHealth
                .fullDisks()
                .refusal()
                .map(reason -> BatchAdmissionControl.refuse(Trouble.DISK_FULL, reason))
                .or(() -> schemaConflict().map(reason -> BatchAdmissionControl.refuse(Trouble.UNAVAILABLE, reason)))
                .orElseGet(() -> admission.admit(command, route));
    }

    /** Once the log holds a fleet, the records are known to fit it. */
    private Optional<String> schemaConflict() {
        return hubCheckResults().schemaConflict().filter(_ -> catalog().fleet().isEmpty());
    }

    private CompletableFuture<byte[]> route(Command command, byte[] encoded) {
        return parts.supervisor
                .raft()
                .flatMap(parts.recovery::leader)
                .map(leader -> leader.forward(encoded))
                .orElseGet(() -> proposePaced(command, encoded));
    }

    private CompletableFuture<byte[]> proposePaced(Command command, byte[] encoded) {
        // Until its epoch is applied, a leader does not know what the entries of earlier leaders change.
        if (!beginEpochIfLeading()
                .equals(OptionalLong.of(parts.replica.summary().epochTerm()))) {
            return CompletableFuture.completedFuture(OutcomeCodec.encode(LeaderChangeRetrier.NO_LEADER));
        }
        if (command instanceof Command.Save save
                && parts.restoreGuard.refusalOf(save.submission().batch()).orElse(null) instanceof Refusal refusal) {
            return CompletableFuture.completedFuture(OutcomeCodec.encode(refusal));
        }
        return pacer.pace(
                switch (command) {
                    case Command.Save save -> parts.batchGuard.save(save.submission(), encoded);
                    case Command.Remember news ->
                        parts.batchGuard.remember(
                                news.entries(), () -> parts.siteNow().wall());
                    default -> parts.proposer.propose(encoded);
                });
    }

    private CompletableFuture<byte[]> propose(byte[] command) {
        beginEpochIfLeading();
        return parts.proposer.propose(command);
    }

    private Catalog catalog() {
        return parts.replica.summary().catalog();
    }

    private HubCheckResults hubCheckResults() {
        return parts.replica.summary().hubCheckResults();
    }
}
