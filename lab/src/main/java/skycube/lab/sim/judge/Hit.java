package skycube.lab.sim.judge;

import skycube.cube.Place;

/** One request to the CDN, with its coarser levels as the one who made it up knows them. */
public record Hit(
        long time,
        Place place,
        String domain,
        String parent,
        String path,
        String section,
        long status,
        long bytes,
        long latency) {
    Hit at(Place other) {
        return new Hit(time, other, domain, parent, path, section, status, bytes, latency);
    }

    Object get(String column) {
        return switch (column) {
            case "domain" -> domain;
            case "parent_domain" -> parent;
            case "path" -> path;
            case "section" -> section;
            case "status" -> status;
            case "status_class" -> status / 100;
            case "site" -> place.site();
            case "region" -> place.region();
            default -> throw new IllegalArgumentException("cannot group by " + column);
        };
    }
}
