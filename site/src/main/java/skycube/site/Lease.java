package skycube.site;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * A producer's request that the site wait for its records before it seals their time.
 *
 * <pre>
 * producer address sequence sentThrough holdsFrom renewedAt
 * </pre>
 *
 * @param address where its last renewal came from
 * @param sequence the highest number that the producer has given
 * @param sentThrough the producer has sent every record that it had at this time
 * @param holdsFrom the time at which it holds the seal. That is {@code sentThrough}, unless the site had already sealed
 *     beyond that when the lease was taken.
 * @param renewedAt by the site's clock
 */
public record Lease(String producer, String address, long sequence, long sentThrough, long holdsFrom, long renewedAt) {
    public void write(ByteWriter out) {
        out.text(producer).text(address).varint(sequence);
        out.varint(sentThrough).varint(holdsFrom).varint(renewedAt);
    }

    public static Lease read(ByteReader in) {
        return new Lease(in.text(), in.text(), in.varint(), in.varint(), in.varint(), in.varint());
    }
}
