package skycube.hub.answers.copying;

import java.util.function.Consumer;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.hub.answers.finals.FinalPublisher;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.ArchiveTransfer;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.ReaderFinalStore;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.LinkState;
import skycube.hub.model.HubDependencies;
import skycube.wire.CopyMessage;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.CopyMessage.SiteTotalsPart;
import skycube.wire.CopyMessage.SiteTotalsWanted;
import skycube.wire.Fleet;
import skycube.wire.Message;

/** Puts together the parts that fetch final answers and sites' totals from the other hub, and acts on what they bring. */
public final class PeerCopyCoordinator {
    private final FinalAnswerStore finals;
    private final FinalsCopier copier;
    private final ArchiveCopier archives;
    private final ReaderFinalsCopier readerCopier;
    private final SiteTotalsCopier totalsCopier;
    private final FinalsRecovery recovery;
    private final FinalPublisher publisher;

    public PeerCopyCoordinator(
            HubDependencies parts,
            WindowStore windowStore,
            LinkState links,
            FinalAnswerStore finals,
            ReaderProgressStore readers,
            FinalPublisher publisher) {
        this.finals = finals;
        this.publisher = publisher;
        copier = new FinalsCopier(finals, links.peer());
        totalsCopier =
                new SiteTotalsCopier(windowStore, links.peer(), parts.capacity().heapBytes());
        archives = new ArchiveCopier(finals, new ArchiveTransfer(parts.store(), finals), links.peer());
        readerCopier = new ReaderFinalsCopier(finals.derived().readers(), readers, links);
        recovery = new FinalsRecovery(parts.store(), finals, copier, archives, readerCopier, links);
    }

    public FinalsCopier finals() {
        return copier;
    }

    public SiteTotalsCopier totals() {
        return totalsCopier;
    }

    public FinalsRecovery recovery() {
        return recovery;
    }

    public void onFleet(Fleet next) {
        copier.onFleet(next);
        archives.onFleet(next);
        totalsCopier.onFleetChanged();
    }

    public void onPeerMessage(Message message, Now now) {
        switch (message) {
            case FinalWanted wanted when ArchiveCopier.isOfArchives(wanted.part()) -> archives.onWanted(wanted);
            case FinalPart part when ArchiveCopier.isOfArchives(part.part()) -> archives.onPart(part);
            case FinalPart part when part.part() == ReaderFinalStore.PAGE_PART -> readerCopier.onPart(part, now);
            case FinalWanted wanted -> copier.onWanted(wanted);
            case FinalPart part -> copier.onPart(part, now);
            case CopyMessage.HeldHours hours -> recovery.onHeldHours(hours);
            case SiteTotalsWanted wanted -> totalsCopier.onWanted(wanted);
            case SiteTotalsPart part -> totalsCopier.onPart(part, now);
            default ->
                throw new CorruptException(
                        "a hub does not send " + message.getClass().getSimpleName());
        }
    }

    /** @param onNews is told of the totals that have been learnt */
    public void poll(Consumer<WindowStore.News> onNews, Now now) {
        totalsCopier.poll(onNews, now);
        copier.poll(now).forEach(this::onCopyEnded);
        archives.poll(now).forEach(this::onCopyEnded);
        readerCopier.poll(now);
    }

    private void onCopyEnded(FinalsCopier.Outcome outcome) {
        recovery.onCopyEnded(outcome);
        SharedPlan sharedPlan = outcome.sharedPlan();
        sharedPlan.onCopyEnded(outcome.window(), outcome.isCopied());
        if (sharedPlan.pendingAnswers().get(outcome.window()) instanceof PendingAnswer pending) {
            if (outcome.isCopied()) {
                publisher.show(pending);
            } else {
                pending.onPeerLacksFinal();
            }
        } else if (outcome.isCopied() && sharedPlan.isFollowed(outcome.window())) {
            sharedPlan
                    .finalAnswer(outcome.window(), finals)
                    .map(AnswerVersion::ofFinal)
                    .ifPresent(sharedPlan::publish);
        }
    }
}
