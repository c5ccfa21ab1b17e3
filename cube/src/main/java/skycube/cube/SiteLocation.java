package skycube.cube;

/** A site, by the values that its records have in the {@link Column.Location} columns. */
public record SiteLocation(String site, String region) {}
