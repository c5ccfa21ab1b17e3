package skycube.lab.intake;

/** Of one record, in one format. */
record Cost(double bytes, double encodeNanos, double decodeNanos) {}
