package skycube.lab.load;

import skycube.lab.client.Fault;

/** Whatever gives a site its records. Of all faults it heeds only floods. */
public interface SiteRecordSource extends Fault.Victim {
    long savedRecords();

    /** Their size as NDJSON. */
    long savedBytes();

    /** From now on, that share of records has keys never seen before. */
    void flood(double share);

    @Override
    default void begin(Fault.Kind kind, double amount) {
        if (kind == Fault.Kind.FLOOD) {
            flood(amount);
        }
    }

    @Override
    default void end(Fault.Kind kind) {
        begin(kind, 0);
    }
}
