package skycube.shipper.delivery;

import java.util.OptionalLong;

/**
 * One request to take, renew or give back a lease. A site ignores one that a higher number has overtaken.
 *
 * @param sentThroughMillis empty to give the lease back
 */
public record LeaseChange(String producer, long sequence, OptionalLong sentThroughMillis) {
    static final long NO_SEQUENCE = -1;

    /** Ends the lease as an operator does, which uses up no number. A renewal with a later time takes it again. */
    public static LeaseChange ending(String producer) {
        return new LeaseChange(producer, NO_SEQUENCE, OptionalLong.empty());
    }
}
