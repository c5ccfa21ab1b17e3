package skycube.hub.model;

import java.util.List;
import java.util.Optional;

/**
 * What a query would use if it were registered.
 *
 * @param sharedWith the queries that use that view already
 * @param lackOfRoom why the catalog would refuse it as a new query, if it would
 */
public record Explanation(String view, List<String> sites, List<String> sharedWith, Optional<String> lackOfRoom) {}
