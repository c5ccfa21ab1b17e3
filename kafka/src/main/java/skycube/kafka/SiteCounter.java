package skycube.kafka;

import java.util.OptionalLong;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.RetryingSender;

/**
 * A number that only rises, which the site keeps under a name. It outlasts the consumer group. It is stored as the number
 * with which a lease of that name was given back, and that lease is never taken.
 */
record SiteCounter(String name, RetryingSender sender) {
    /** It is 0 if it was never raised, or if the site's release does not tell. */
    long read() throws InterruptedException {
        return raiseTo(0).json().path("sequence").asLong();
    }

    RetryingSender.Reply raiseTo(long number) throws InterruptedException {
        return sender.changeLease(new LeaseChange(name, number, OptionalLong.empty()), true);
    }
}
