package skycube.hub.answers.windows;

import java.util.Optional;
import skycube.hub.answers.policy.Hold;

/**
 * The life of one window of one plan. Only {@link PendingAnswer} changes it.
 *
 * <pre>
 * from                 to                                   when
 * (nothing)            OPEN                                 the window begins, is woken, or is read
 * any waiting state    OPEN, STALLED, DEFERRED, FINISHING   an evaluation begins, by the hold on its final answer
 * DEFERRED             OPEN                                 the hub knows enough, and evaluates it again
 * any waiting state    FINAL                                this hub has stored its final answer, or copied the other's
 * any waiting state    GIVEN_UP                             neither the sites nor the other hub can supply it
 * any waiting state    DROPPED                              its last query is deleted, or a wrong time had opened it
 * any waiting state    PARKED                               all the sites that it waits for are absent, or cannot seal it
 * </pre>
 *
 * The first four states are the <em>waiting</em> ones. Each can follow any other, since a loss of data or a change of the fleet
 * takes back what was complete. Nothing follows the last four. In each waiting state the open answer may be shown or held.
 */
enum WindowState {
    /** It has yet to be evaluated, or sites that are in reach owe it reports. */
    OPEN,

    /** It has ended, and waits only for absent sites or silent producers. */
    STALLED,

    /** All sites have completed it, but what the hub knows forbids a final answer. */
    DEFERRED,

    /** All sites have completed it, and it is being made exact, claimed, merged or stored. */
    FINISHING,

    FINAL,
    GIVEN_UP,
    DROPPED,
    /** Only its totals on the disk are left. Another {@link PendingAnswer} takes it up when it is woken. */
    PARKED;

    /** The waiting state of a window that has that hold on its final answer, or none. */
    static WindowState under(Optional<Hold> holdOnFinal) {
        return holdOnFinal
                .map(hold -> switch (hold.until()) {
                    case REPORTS -> OPEN;
                    case RETURN -> STALLED;
                    case KNOWLEDGE -> DEFERRED;
                    case VOTE, FINAL -> FINISHING;
                })
                .orElse(FINISHING);
    }

    boolean isWaiting() {
        return switch (this) {
            case OPEN, STALLED, DEFERRED, FINISHING -> true;
            case FINAL, GIVEN_UP, DROPPED, PARKED -> false;
        };
    }

    /** Work on a window can outlast it. Its result then changes nothing. */
    WindowState then(WindowState next) {
        return isWaiting() ? next : this;
    }
}
