package skycube.cube;

/** The values from {@code low} to {@code high}, both included, of one group in one of a view's distributions. */
public record Range(int distribution, Name group, long low, long high) {}
