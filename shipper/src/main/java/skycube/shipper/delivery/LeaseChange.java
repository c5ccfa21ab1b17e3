package skycube.shipper.delivery;

import java.util.OptionalLong;

/**
 * One request to take, renew or give back a lease. A site ignores one that a higher number has overtaken.
 *
 * @param sentThroughMillis empty to give the lease back
 */
public record LeaseChange(String producer, long sequence, OptionalLong sentThroughMillis) {}
