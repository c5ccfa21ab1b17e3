package skycube.site;

/**
 * A change to a producer's lease. Requests are ordered by the producer's own sequence numbers, so one that was delayed on
 * its way changes nothing that a newer one has settled.
 */
public sealed interface LeaseRequest {
    String producer();

    /**
     * Takes the lease, or renews it.
     *
     * @param sequence the number of the batch that carries it, or else of the producer's next batch
     * @param sentThrough the producer has sent every record that it had at this time
     * @param address where the request came from
     * @param clockMillis the site's time when it arrived
     */
    record Renew(String producer, long sequence, long sentThrough, String address, long clockMillis)
            implements LeaseRequest {}

    /** The producer gives the lease back. Only a request with a higher number takes it again. */
    record GiveBack(String producer, long sequence) implements LeaseRequest {}

    /** An operator ends the lease. The producer takes it again as soon as it gets further than it had got. */
    record End(String producer) implements LeaseRequest {}
}
