package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.CorruptException;
import skycube.hub.Store;

class RocksStoreTest {
    private StoreFolder folder;

    @BeforeEach
    void choose(@TempDir Path data) {
        folder = new StoreFolder(data);
    }

    @Test
    void itAgreesWithASortedMapAcrossRestarts() throws IOException {
        var random = new SplittableRandom(7);
        var model = new TreeMap<String, String>();
        for (int life = 0; life < 5; life++) {
            try (var store = RocksStore.open(folder)) {
                for (int round = 0; round < 300; round++) {
                    store.write(Stream.generate(() -> change(random, model))
                            .limit(random.nextInt(8))
                            .toList());
                    byte[] prefix = key(random, 0);
                    var scanned = new ArrayList<Map.Entry<String, String>>();
                    store.scan(prefix, (key, value) -> scanned.add(Map.entry(hex(key), hex(value))));

                    assertThat(scanned)
                            .isEqualTo(List.copyOf(
                                    model.subMap(hex(prefix), hex(prefix) + "g").entrySet()));
                    assertThat(Optional.ofNullable(store.get(prefix))
                                    .map(RocksStoreTest::hex)
                                    .orElse(null))
                            .isEqualTo(model.get(hex(prefix)));
                }
                store.sync();
            }
        }
    }

    @Test
    void deletingMoreThanIsWorthReadingLeavesTheNeighboursAndLaterWrites() throws IOException {
        var random = new SplittableRandom(7);
        try (var store = RocksStore.open(folder)) {
            for (int key = 0; key < 120; key++) {
                byte[] value = new byte[1 << 20];
                random.nextBytes(value);
                store.write(List.of(new Store.Put(
                        new byte[] {(byte) (key == 0 ? 0 : key == 119 ? 2 : 1), (byte) key}, value)));
            }
            store.write(List.of(new Store.Delete(new byte[] {1}), new Store.Put(new byte[] {1, 5}, new byte[1])));

            var left = new ArrayList<String>();
            store.scan(new byte[0], (key, _) -> left.add(hex(key)));
            assertThat(left).containsExactly("0000", "0105", "0277");
        }
    }

    @Test
    void aFlippedBitInATableIsFoundAtTheStartAndTheStoreBeginsAgainEmpty() throws IOException {
        Path table = fillAndFind(".sst");
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 2] ^= 1;
        Files.write(table, bytes);

        assertBeginsAgain();
    }

    @Test
    void soIsAMissingTable() throws IOException {
        Files.delete(fillAndFind(".sst"));

        assertBeginsAgain();
    }

    @Test
    void soIsAMissingManifest() throws IOException {
        Files.delete(fillAndFind("CURRENT"));

        assertBeginsAgain();
    }

    @Test
    void damageThatWasMetWhileRunningIsActedOnAtTheNextStart() throws IOException {
        fillAndFind(".sst");
        folder.noteDamage("a bad block");

        assertBeginsAgain();
    }

    private void assertBeginsAgain() throws IOException {
        assertThatThrownBy(() -> RocksStore.open(folder)).isInstanceOf(CorruptException.class);
        assertThat(folder.setAside()).isNotEmptyDirectory();
        try (var store = RocksStore.open(folder)) {
            assertThat(store.get(new byte[] {1})).isNull();
        }
    }

    private Path fillAndFind(String ending) throws IOException {
        var value = new byte[200_000];
        new SplittableRandom(1).nextBytes(value);
        try (var store = RocksStore.open(folder)) {
            store.write(List.of(new Store.Put(new byte[] {1}, value)));
            store.sync();
        }
        RocksStore.open(folder).close(); // recovery turns the log into a table
        try (Stream<Path> files = Files.list(folder.store())) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static Store.Change change(SplittableRandom random, TreeMap<String, String> model) {
        if (random.nextInt(5) == 0) {
            byte[] prefix = key(random, random.nextInt(20) == 0 ? 0 : 2);
            model.keySet().removeIf(key -> key.startsWith(hex(prefix)));
            return new Store.Delete(prefix);
        }
        var put = new Store.Put(key(random, 1), key(random, 0));
        model.put(hex(put.key()), hex(put.value()));
        return put;
    }

    private static byte[] key(SplittableRandom random, int minLength) {
        var key = new byte[random.nextInt(minLength, 5)];
        for (int i = 0; i < key.length; i++) {
            key[i] = new byte[] {0, 0x7f, (byte) 0x80, (byte) 0xff}[random.nextInt(4)];
        }
        return key;
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }
}
