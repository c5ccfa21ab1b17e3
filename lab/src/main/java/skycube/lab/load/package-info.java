/** Open-loop load for a site, sent as the contract asks of a careful producer, and the receipts that it earns. */
package skycube.lab.load;
