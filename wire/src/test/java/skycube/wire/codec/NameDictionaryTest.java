package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NameDictionaryTest {
    private final Random random = new Random(1);

    /** Mixing gains nothing on these, so most letters go through the tables. Their entropy is about 5 bytes a name. */
    @Test
    void aLongListOfRandomNamesWithRareBytesCrossesWholeAndNearItsEntropy() {
        List<byte[]> names = Stream.generate(this::randomName)
                .limit(20_000)
                .sorted(Arrays::compareUnsigned)
                .toList();
        var encoder = new RangeEncoder();
        new NameDictionary().introduce(encoder, names.size(), names);
        byte[] frame = encoder.finish();

        var received = new NameDictionary();
        received.introduce(new RangeDecoder(frame), names.size(), List.of());

        for (int name = 0; name < names.size(); name++) {
            assertThat(received.find(names.get(name), 0, names.get(name).length))
                    .isEqualTo(name);
        }
        assertThat(frame.length).isLessThan(names.size() * 11 / 2);
    }

    private byte[] randomName() {
        byte[] name = new byte[13];
        for (int at = 0; at < name.length - 1; at++) {
            name[at] = (byte) (random.nextInt(50) == 0 ? 1 + random.nextInt(255) : 'a' + random.nextInt(16));
        }
        return name;
    }
}
