package skycube.lab.traffic;

/** One line of a CDN's log, without its time. The arrays are UTF-8, and nobody writes to them. */
public record Request(byte[] domain, byte[] path, int status, long bytes, long latencyMicros) {}
