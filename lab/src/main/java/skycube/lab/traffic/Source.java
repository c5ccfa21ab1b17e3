package skycube.lab.traffic;

import skycube.cube.Batch;

/** An endless run of requests. One thread at a time may use it. */
public interface Source {
    /** Times should mostly rise from call to call. */
    Request next(long timeMillis);

    /** That many records of {@link Schema#CDN}, with times spread evenly from {@code fromMillis} to before the end. */
    default Batch batch(int count, long fromMillis, long toMillis) {
        var batch = new BatchBuilder(count);
        for (int index = 0; index < count; index++) {
            long time = fromMillis + (toMillis - fromMillis) * index / count;
            batch.add(time, next(time));
        }
        return batch.build();
    }

    /** The records that {@link #batch} would have given, as NDJSON. */
    default byte[] lines(int count, long fromMillis, long toMillis) {
        return lines(count, fromMillis, toMillis, 0);
    }

    /** The same, with each line padded to {@code lineBytes} by a field that a site ignores. */
    default byte[] lines(int count, long fromMillis, long toMillis, int lineBytes) {
        var lines = new LineWriter(count, lineBytes);
        for (int index = 0; index < count; index++) {
            long time = fromMillis + (toMillis - fromMillis) * index / count;
            lines.add(time, next(time));
        }
        return lines.toArray();
    }
}
