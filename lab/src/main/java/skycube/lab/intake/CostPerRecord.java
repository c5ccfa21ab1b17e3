package skycube.lab.intake;

/** Of one record, in one format. */
record CostPerRecord(double bytes, double encodeNanos, double decodeNanos) {}
