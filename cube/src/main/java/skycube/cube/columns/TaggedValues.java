package skycube.cube.columns;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** The bytes of one value of an answer: a tag, and then a text, a long, a double, a large integer or a boolean. Released finals hold them. */
public final class TaggedValues {
    private TaggedValues() {}

    public static void write(@Nullable Object value, ByteWriter out) {
        switch (value) {
            case null -> out.oneByte(0);
            case String text -> out.oneByte(1).text(text);
            case Long integer -> out.oneByte(2).signed(integer);
            case Double real -> out.oneByte(3).varint(Long.reverseBytes(Double.doubleToLongBits(real)));
            case Boolean flag -> out.oneByte(5).flag(flag);
            case Object huge -> out.oneByte(4).bytes(((BigInteger) huge).toByteArray());
        }
    }

    public static @Nullable Object read(ByteReader in) {
        return switch (in.below(6)) {
            case 0 -> null;
            case 1 -> in.text();
            case 2 -> (Object) in.signed();
            case 3 -> (Object) Double.longBitsToDouble(Long.reverseBytes(in.varint()));
            case 4 -> new BigInteger(in.bytes());
            default -> (Object) in.flag();
        };
    }
}
