package skycube.hub.model;

/**
 * A hub's windows that are not final. Each counts once for each plan.
 *
 * @param open those that are on the heap
 * @param parked those that wait on the disk for a site
 * @param timesParked how often a window has been parked since the hub started
 */
public record WindowCounts(long open, long parked, long timesParked) {}
