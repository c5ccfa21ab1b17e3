package skycube.lab.sim.judge;

import skycube.cube.SiteLocation;

/** One request to the CDN, with its coarser levels as the one who made it up knows them. */
public record LoggedRequest(
        long time,
        SiteLocation place,
        String domain,
        String parent,
        String path,
        String section,
        long status,
        long bytes,
        long latency,
        long booked) {
    /** One that is not late. */
    public LoggedRequest(
            long time,
            SiteLocation place,
            String domain,
            String parent,
            String path,
            String section,
            long status,
            long bytes,
            long latency) {
        this(time, place, domain, parent, path, section, status, bytes, latency, time);
    }

    LoggedRequest at(SiteLocation other) {
        return new LoggedRequest(time, other, domain, parent, path, section, status, bytes, latency, booked);
    }

    LoggedRequest savedAfterSeal(long sealedBefore) {
        return time >= sealedBefore
                ? this
                : new LoggedRequest(time, place, domain, parent, path, section, status, bytes, latency, sealedBefore);
    }

    public Object get(String column) {
        return switch (column) {
            case "domain" -> domain;
            case "parent_domain" -> parent;
            case "path" -> path;
            case "section" -> section;
            case "status" -> status;
            case "status_class" -> status / 100;
            case "bytes" -> bytes;
            case "latency_us" -> latency;
            case "ts" -> booked;
            case "date_trunc('second',ts)" -> booked - booked % 1_000;
            case "date_trunc('minute',ts)" -> booked - booked % 60_000;
            case "date_trunc('second',event_ts)" -> time - time % 1_000;
            case "date_trunc('minute',event_ts)" -> time - time % 60_000;
            case "site" -> place.site();
            case "region" -> place.region();
            default -> throw new IllegalArgumentException("cannot group by " + column);
        };
    }
}
