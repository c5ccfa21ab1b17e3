/**
 * A hub's copy of the catalog of queries: who has which name, what fits, and when a change is on a second machine and may be
 * acknowledged.
 */
package skycube.hub.catalog;
