/**
 * Joins the outer SQL to a running hub, which knows only the parts. All that blocks runs on the caller's thread, and the
 * hub's own thread is asked only for what it has at hand.
 *
 * <p>A <em>derived</em> query reads the answers of other queries, its <em>sources</em>, and has no part at any site. {@code SourceReader} gathers
 * the windows that it reads, {@code DerivedAnswers} makes them its only part, and the usual {@code OuterEvaluator} makes the whole.
 */
package skycube.outer.hub;
