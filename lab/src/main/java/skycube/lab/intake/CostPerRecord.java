package skycube.lab.intake;

/** What one record costs in one format. */
record CostPerRecord(double bytes, double encodeNanos, double decodeNanos) {}
