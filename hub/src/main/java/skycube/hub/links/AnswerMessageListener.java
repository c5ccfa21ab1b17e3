package skycube.hub.links;

import skycube.cube.Now;
import skycube.hub.ledger.WindowId;
import skycube.wire.Message;
import skycube.wire.TailMessage;

/** Takes the messages that concern answers, which the links only carry. */
public interface AnswerMessageListener {
    /** The site has let the records of that window go. */
    void onGone(String site, WindowId id);

    /** The site has given up, for the present, on an expression that the window needs. */
    void onTooCostly(String site, WindowId id, Now now);

    void onTailMessage(TailRoutes.Way way, TailMessage message);

    /** The other hub has sent a message about final answers, or about a site's totals. */
    void onPeerMessage(Message message, Now now);
}
