package skycube.hub.model;

/**
 * What one standing query has cost in the last minute. Work that several queries share is divided evenly among them.
 *
 * @param linkBytes on the links of all sites, both ways
 * @param cpuMillis at this hub
 */
public record QueryCost(String name, String owner, long linkBytes, double cpuMillis) {}
