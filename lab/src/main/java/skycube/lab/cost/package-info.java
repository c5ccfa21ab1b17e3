/** Measures what a record costs the three nodes of one warm site, under a load that is cheap beside them. */
package skycube.lab.cost;
