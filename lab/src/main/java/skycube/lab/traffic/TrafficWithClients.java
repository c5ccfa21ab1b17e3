package skycube.lab.traffic;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Schema;

/**
 * One second of traffic, with each request's address in a further column. A domain has a visitor for every ten requests
 * a minute, and each visitor stays for two minutes.
 */
public final class TrafficWithClients implements RequestSource {
    private static final Column.Field CLIENT =
            new Column.Field("client", Column.Type.TEXT, Schema.CDN.fields().size(), false);

    public static final Schema SCHEMA = new Schema(
            Schema.CDN.table(),
            Stream.concat(Schema.CDN.fields().stream(), Stream.of(CLIENT)).toList(),
            Schema.CDN.levels());

    private static final int VISIT_SECONDS = 120;
    private static final int ADDRESSES_PER_NETWORK = 40;

    private final Traffic traffic;
    private final int site;
    private final long second;
    private final int recordsPerSecond;
    private final SplittableRandom random;

    /** The site has five times as many addresses as records a second. */
    public TrafficWithClients(Traffic traffic, String site, long second, int recordsPerSecond) {
        this.traffic = traffic;
        this.site = site.hashCode();
        this.second = second;
        this.recordsPerSecond = recordsPerSecond;
        random = new SplittableRandom(HashedRandom.roll(~this.site, second));
    }

    @Override
    public Request next(long timeMillis) {
        return traffic.next(timeMillis);
    }

    @Override
    public Schema schema() {
        return SCHEMA;
    }

    @Override
    public void addFurtherFields(BatchBuilder record) {
        int visitors = (int) Math.ceil(6.0 * recordsPerSecond * traffic.shareOfLastDomain());
        long seat = HashedRandom.roll(traffic.lastDomain(), random.nextInt(visitors));
        long visit = HashedRandom.roll(seat, (second + Math.floorMod(seat, VISIT_SECONDS)) / VISIT_SECONDS);
        byte[] address = address(Math.floorMod(visit, 5 * recordsPerSecond)).getBytes(StandardCharsets.UTF_8);
        record.text(CLIENT, address, 0, address.length);
    }

    private String address(int index) {
        long network = HashedRandom.roll(site, index / ADDRESSES_PER_NETWORK) >>> 40;
        long host =
                (HashedRandom.roll(~site, index / ADDRESSES_PER_NETWORK) + 37L * (index % ADDRESSES_PER_NETWORK)) & 255;
        return (network >> 16) + "." + (network >> 8 & 255) + "." + (network & 255) + "." + host;
    }
}
