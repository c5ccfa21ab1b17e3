/**
 * The documented promises, held against answers. The truth is recomputed from raw records and receipts in the plainest
 * way, with none of the product's filters, totals or plans.
 */
package skycube.lab.sim.judge;
