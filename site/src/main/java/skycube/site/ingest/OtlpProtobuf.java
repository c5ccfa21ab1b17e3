package skycube.site.ingest;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** OTLP's binary encoding. Generated classes would build the whole request in memory, at many times its size. */
final class OtlpProtobuf implements OtlpMessageReader {
    private final CodedInputStream in;
    private int[] outerLimits = new int[8];
    private int depth;
    private int tag;

    OtlpProtobuf(InputStream body) {
        in = CodedInputStream.newInstance(body);
    }

    @Override
    public void enterRequest() {}

    @Override
    public void enter() throws IOException {
        expect(WireFormat.WIRETYPE_LENGTH_DELIMITED);
        if (depth == outerLimits.length) {
            outerLimits = Arrays.copyOf(outerLimits, 2 * depth);
        }
        outerLimits[depth++] = in.pushLimit(in.readRawVarint32());
    }

    @Override
    public @Nullable Member next(Member... members) throws IOException {
        for (tag = in.readTag(); tag != 0; tag = in.readTag()) {
            for (Member member : members) {
                if (member.number == WireFormat.getTagFieldNumber(tag)) {
                    return member;
                }
            }
            in.skipField(tag);
        }
        if (depth > 0) {
            if (in.getBytesUntilLimit() != 0) {
                throw new InvalidProtocolBufferException("it ends in the middle of a message");
            }
            in.popLimit(outerLimits[--depth]);
        }
        return null;
    }

    @Override
    public byte[] text() throws IOException {
        expect(WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return in.readByteArray();
    }

    @Override
    public long integer() throws IOException {
        expect(WireFormat.WIRETYPE_VARINT);
        return in.readInt64();
    }

    @Override
    public boolean flag() throws IOException {
        return integer() != 0;
    }

    @Override
    public byte[] base64() throws IOException {
        return Base64.getEncoder().encode(text());
    }

    @Override
    public long fixedInteger() throws IOException {
        expect(WireFormat.WIRETYPE_FIXED64);
        return in.readFixed64();
    }

    @Override
    public double real() throws IOException {
        return Double.longBitsToDouble(fixedInteger());
    }

    @Override
    public long bytesRead() {
        return in.getTotalBytesRead();
    }

    private void expect(int wireType) throws InvalidProtocolBufferException {
        if (WireFormat.getTagWireType(tag) != wireType) {
            throw new InvalidProtocolBufferException("field %d: expected wire type %d, found %d"
                    .formatted(WireFormat.getTagFieldNumber(tag), wireType, WireFormat.getTagWireType(tag)));
        }
    }
}
