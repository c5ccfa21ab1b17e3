/**
 * Stand-ins for time, processes, TCP, a hub's disk and Raft. They misbehave as the real ones may, and judge nothing.
 */
package skycube.lab.sim.world;
