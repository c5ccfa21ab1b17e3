package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NumberedKeySetTest {
    @Test
    void addingAListGivesTheRowsThatAddingOneByOneGives() {
        var random = new SplittableRandom(1);
        byte[] bytes = new byte[3_000];
        random.nextBytes(bytes);
        var together = new NumberedKeySet();
        var oneByOne = new NumberedKeySet();
        var list = new KeyList();
        for (int round = 0; round < 2_000; round++) {
            var expected = new ArrayList<Integer>();
            for (list.clear(); !list.isFull() && random.nextInt(50) > 0; ) {
                int start = random.nextInt(2_970);
                int length = random.nextInt(30);
                list.add(start, length);
                expected.add(oneByOne.add(bytes, start, length));
            }
            together.addAll(list.in(bytes));
            assertThat(IntStream.range(0, list.size()).mapToObj(list::row)).containsExactlyElementsOf(expected);
        }
    }

    @Test
    void textComesBackWhereverItsBytesNeedEscaping() {
        for (int length = 1; length < 27; length++) {
            for (int at = 0; at < length; at++) {
                for (String special : List.of("\0", "\1", "\2", "é")) {
                    String text = "abcdefghijklmnopqrstuvwxyz".substring(0, at) + special + "z".repeat(length - at - 1);
                    byte[] key = new GroupKeyBuilder()
                            .integer(7)
                            .text(text)
                            .integer(9)
                            .toArray();
                    assertThat(GroupKeyBuilder.textAt(key, 2)).isEqualTo(text);
                    assertThat(GroupKeyBuilder.integerAt(key, GroupKeyBuilder.skip(Column.Type.TEXT, key, 2)))
                            .isEqualTo(9);
                }
            }
        }
    }
}
