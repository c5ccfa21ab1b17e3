/** Compares ways to count distinct clients across sites, on the link's real codec (journal/decisions/distinct-counts.md). */
package skycube.lab.distinct;
