/**
 * The applied log on one node's disk: records in segment files, and a checkpoint of everything else. Both are a
 * function of the log alone, so whatever is lacking or damaged is copied from a peer. A segment is first plain, and later
 * sorted. Writes are synced only at a checkpoint; until then the Raft log is the durable copy.
 */
package skycube.site.log.store;
