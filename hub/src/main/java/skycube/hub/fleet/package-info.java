/**
 * Founds and changes the {@link skycube.wire.Fleet}. It promises that no version changes a window that either hub has
 * made final, and that a topology file changes only what was edited in it.
 */
package skycube.hub.fleet;
