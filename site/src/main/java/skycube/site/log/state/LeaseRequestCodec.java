package skycube.site.log.state;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.LeaseRequest;

/**
 * Lease requests as bytes, inside {@link CommandCodec}.
 *
 * <pre>
 * producer 0 sequence sentThrough address clockMillis
 * producer 1 sequence                                     a give-back
 * producer 2                                              an operator's end
 * </pre>
 */
final class LeaseRequestCodec {
    private LeaseRequestCodec() {}

    static void write(LeaseRequest request, ByteWriter out) {
        out.text(request.producer());
        switch (request) {
            case LeaseRequest.Renew(String _, long sequence, long sentThrough, String address, long clockMillis) ->
                out.oneByte(0)
                        .varint(sequence)
                        .varint(sentThrough)
                        .text(address)
                        .varint(clockMillis);
            case LeaseRequest.GiveBack(String _, long sequence) ->
                out.oneByte(1).varint(sequence);
            case LeaseRequest.End _ -> out.oneByte(2);
        }
    }

    static LeaseRequest read(ByteReader in) {
        String producer = in.text();
        return switch (in.below(3)) {
            case 0 -> new LeaseRequest.Renew(producer, in.varint(), in.varint(), in.text(), in.varint());
            case 1 -> new LeaseRequest.GiveBack(producer, in.varint());
            default -> new LeaseRequest.End(producer);
        };
    }
}
