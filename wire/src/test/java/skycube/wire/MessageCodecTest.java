package skycube.wire;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    @Test
    void everyKindOfMessageHasAFormat() {
        assertEquals(
                recordsOf(Message.class).collect(toSet()),
                MessageCodec.FORMATS.stream().map(MessageFormat::type).collect(toSet()));
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(MessageCodecTest::recordsOf);
    }
}
