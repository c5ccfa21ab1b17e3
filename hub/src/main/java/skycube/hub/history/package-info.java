/**
 * Keeps how far the hub has counted each site's log, and which history of that log it was. Totals of two histories must
 * never be merged.
 */
package skycube.hub.history;
