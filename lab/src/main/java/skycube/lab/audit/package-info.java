/**
 * Holds what clients saw against the promises. Answers are recomputed by DuckDB from the sites' raw records, with none
 * of Skycube's own SQL or aggregation; times and revisions are checked from a recording of the streams and the
 * receipts.
 */
package skycube.lab.audit;
