/**
 * Measures designs against each other on the virtual clock: the real uplink, codec and hubs, on the simulator's
 * network, over light cubes with full-rate key sets. Bytes and freshness come out the same on any machine. Work takes
 * no time here, so a trial says nothing of CPU, and its freshness is the protocol's share alone.
 */
package skycube.lab.trials;
