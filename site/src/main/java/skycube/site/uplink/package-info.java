/**
 * Tells the hubs what they need, in as few bytes as will do, and never more than the link can take.
 *
 * <p>The cube is the queue. Totals wait in an {@code WindowOutbox} for each window, and a frame is built from them only when
 * the link has room. Sliding windows keep most of theirs in {@code SharedSlides}. A {@code ViewReporter} reports one view, the {@code FrameScheduler} decides whose turn it is, and
 * {@code FrameDelivery} gets each frame to both hubs while crossing the thin link once.
 *
 * <h2>Sliding windows</h2>
 *
 * <p>At a site, a series' windows keep what they withhold once, by slide, in {@code SharedSlides}. A group moves into
 * a window's own outbox only when it is named or nears a threshold, and small groups are not merged at all. Groups
 * that all windows keep current cross in one block. A new leader reads each slide once
 * (journal/decisions/shared-slides.md).
 *
 * <p>A top list or a threshold sends little, so the hub keeps each of its windows whole. For a listing, sites report
 * panes that are one slide long, and {@code PaneEvaluator} adds them up (journal/decisions/sliding-panes.md).
 */
package skycube.site.uplink;
