/**
 * Many sites in one process, to load real hubs. Each runs the real uplink over real TLS with full-rate key sets, but
 * has no log and parses no records: its cube plays totals that were made once, for all sites.
 */
package skycube.lab.light;
