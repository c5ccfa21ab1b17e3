/**
 * The simulator: the real hub, uplink, cube, replicated state and sealing policy on one thread, with a virtual clock,
 * network and disks. A seed decides the traffic, the queries, the faults and every delay, so it replays exactly.
 */
package skycube.lab.sim;
