/**
 * Joins the outer SQL to a running hub, which knows only the parts. All that blocks runs on the caller's thread, and the
 * hub's own thread is asked only for what it has at hand.
 */
package skycube.outer.hub;
