/**
 * Tells the hubs what they need, in as few bytes as will do, and never more than the link can take.
 *
 * <p>The cube is the queue. Totals wait in an {@code WindowOutbox} for each window, and a frame is built from them only when
 * the link has room. Sliding windows keep most of theirs in {@code SharedSlides}. A {@code ViewReporter} reports one view, the {@code FrameScheduler} decides whose turn it is, and
 * {@code FrameDelivery} gets each frame to both hubs while crossing the thin link once.
 */
package skycube.site.uplink;
