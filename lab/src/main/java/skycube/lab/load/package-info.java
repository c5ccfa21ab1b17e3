/** Open-loop load for a site, sent as a careful producer would, and the receipts that it earns. */
package skycube.lab.load;
