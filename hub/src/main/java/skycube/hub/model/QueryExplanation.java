package skycube.hub.model;

import java.util.List;

/**
 * What a query in the sites' dialect would use if it were registered.
 *
 * @param sharedWith the queries that use that view already
 * @param bytesPerMinute what that view has lately cost on all links, also for a one-time question that is over
 */
public record QueryExplanation(String view, List<String> sites, List<String> sharedWith, long bytesPerMinute) {}
