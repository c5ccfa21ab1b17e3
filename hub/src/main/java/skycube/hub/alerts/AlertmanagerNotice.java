package skycube.hub.alerts;

import java.util.SortedMap;

/**
 * One alert in a request to an Alertmanager.
 *
 * @param endsAt ahead while the alert fires, and past once it is resolved
 */
public record AlertmanagerNotice(
        SortedMap<String, String> labels, SortedMap<String, String> annotations, long startsAt, long endsAt) {}
