package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.CommandFailure;
import skycube.app.DataFolder;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.hub.model.Store;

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
            try (var store = open(folder)) {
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

    /** The links keep the files from before the flush, with whatever is appended to them later. */
    @Test
    @Timeout(60)
    void aPowerCutThatTearsTheRecordOfAFlushLosesNothingThatWasSynced(@TempDir Path other) throws IOException {
        var afterCut = new StoreFolder(other);
        Files.createDirectory(afterCut.store());
        Path manifest;
        long syncedBytes;
        try (var store = open(folder)) {
            store.write(List.of(new Store.Put(new byte[] {1}, new byte[] {2})));
            store.sync();
            List<Path> files = FileOperations.list(folder.store());
            for (Path file : files) {
                Files.createLink(afterCut.store().resolve(file.getFileName()), file);
            }
            manifest = afterCut.store()
                    .resolve(Files.readString(folder.store().resolve("CURRENT")).strip());
            syncedBytes = Files.size(manifest);
            while (files.stream()
                    .filter(file -> file.toString().endsWith(".log"))
                    .allMatch(Files::exists)) {
                store.write(List.of(new Store.Put(new byte[] {3}, new byte[1 << 20])));
            }
        }
        byte[] torn = Files.readAllBytes(manifest);
        Arrays.fill(torn, (int) Math.min(syncedBytes + 10, torn.length), torn.length, (byte) 0);
        Files.write(manifest, torn);

        try (var store = open(afterCut)) {
            assertThat(store.get(new byte[] {1})).containsExactly(2);
        }
    }

    @Test
    void onlyAStoreWithTheLastWriteOfAHubThatServedIsKnownToBeCurrent(@TempDir Path spare) throws IOException {
        List<Store.Change> write = List.of(new Store.Put(new byte[] {1}, new byte[] {2}));
        try (var store = open(folder)) {
            store.write(write);
        }
        try (var store = open(folder)) {
            assertThat(store.isKnownCurrent()).as("it has never caught up").isFalse();
            store.markCurrent();
            store.write(write);
            for (Path file : FileOperations.list(folder.store())) {
                Files.copy(file, Files.createDirectories(spare.resolve("old")).resolve(file.getFileName()));
            }
            store.write(write);
        }
        for (int restart = 0; restart < 2; restart++) {
            try (var store = open(folder)) {
                assertThat(store.isKnownCurrent()).isTrue();
            }
        }

        Files.move(folder.store(), spare.resolve("current"));
        Files.move(spare.resolve("old"), folder.store());
        for (int restart = 0; restart < 2; restart++) {
            try (var store = open(folder)) {
                assertThat(store.isKnownCurrent()).as("it is an old copy").isFalse();
                assertThat(store.isKnownOld()).as("the hint says so once").isEqualTo(restart == 0);
                store.write(write);
            }
        }
    }

    @Test
    void aFolderIsNoLongerKnownToBeCurrentOnceItsHubHasRunOnAnother(@TempDir Path other) throws IOException {
        String owner = "hub west in cluster " + UUID.randomUUID();
        DataFolder.lock(folder.data(), owner).close();
        DataFolder.lock(other, owner).close();
        try (var store = open(folder)) {
            put(store, 1);
            store.markCurrent();
        }

        try (var store = open(new StoreFolder(other))) {
            put(store, 2);
        }

        try (var store = open(folder)) {
            assertThat(store.isKnownCurrent()).isFalse();
        }
    }

    @Test
    void deletingMoreThanIsWorthReadingLeavesTheNeighboursAndLaterWrites() throws IOException {
        var random = new SplittableRandom(7);
        try (var store = open(folder)) {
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
    void aMissingTableIsFoundAtTheStart() throws IOException {
        Files.delete(fillAndFind(".sst"));

        assertBeginsAgain();
    }

    @Test
    void aMissingManifestIsFoundAtTheStart() throws IOException {
        Files.delete(fillAndFind("CURRENT"));

        assertBeginsAgain();
    }

    @Test
    void damageThatWasMetWhileRunningIsActedOnAtTheNextStart() throws IOException {
        fillAndFind(".sst");
        folder.noteDamage("a bad block");

        assertBeginsAgain();
    }

    @Test
    void damageThatAReaderMeetsIsReportedSoThatTheHubCanStop() throws IOException {
        Path table = fillAndFind(".sst");
        var reported = new ArrayList<CorruptException>();
        try (var store = open(folder);
                var file = new RandomAccessFile(table.toFile(), "rw")) {
            store.onDamage(reported::add);
            long inSecondValue = file.length() * 3 / 4;
            file.seek(inSecondValue);
            int sound = file.read();
            file.seek(inSecondValue);
            file.write(sound ^ 1);

            assertThatThrownBy(() -> store.get(new byte[] {2})).isInstanceOf(CorruptException.class);
        }

        assertThat(reported).hasSize(1);
        assertBeginsAgain();
    }

    @Test
    void aBackupThatWasCopiedOverALaterStateIsFound(@TempDir Path backup) throws IOException {
        try (var store = open(folder)) {
            put(store, 1);
            copy(folder.store(), backup);
            put(store, 2);
        }
        try (var store = open(folder)) { // This turns the first log into a table, which the backup does not know.
            put(store, 3);
        }
        copy(backup, folder.store());

        assertThatThrownBy(() -> open(folder)).hasMessageContaining("a gap");
        assertBeginsAgain();
    }

    /** Each snapshot is taken at a random point, of one store that is sometimes put back to an earlier snapshot. */
    @Test
    void anySnapshotCopiedOverAnyOtherIsFoundOutOrIsAStateThatTheStoreOnceHad(@TempDir Path windowCache)
            throws IOException {
        var random = new SplittableRandom(25);
        var states = new HashSet<List<String>>(List.of(List.of()));
        var snapshots = new ArrayList<Path>();
        int written = 0;
        for (int life = 0; life < 8; life++) {
            if (life % 3 == 2) {
                folder.setAside();
                copy(snapshots.get(random.nextInt(snapshots.size())), folder.store());
            }
            try (var store = open(folder)) {
                for (int round = 0; round < 4; round++) {
                    if (random.nextInt(3) == 0) {
                        snapshots.add(copy(folder.store(), windowCache.resolve(life + "-" + round)));
                    }
                    put(store, ++written);
                    states.add(keys(store));
                }
            }
        }

        int foundOut = 0;
        for (Path under : snapshots) {
            for (Path over : snapshots) {
                var mixed = new StoreFolder(Files.createTempDirectory(windowCache, "mixed"));
                copy(over, copy(under, mixed.store()));
                try (var store = open(mixed)) {
                    assertThat(states).as("%s over %s", over, under).contains(keys(store));
                } catch (CorruptException _) {
                    assertThat(over).isNotEqualTo(under);
                    foundOut++;
                }
            }
        }
        assertThat(foundOut).isPositive();
    }

    @Test
    void aStoreOfAnotherVersionIsRefusedAndLeftAsItIs() throws IOException {
        Files.move(fillAndFind("format-1"), folder.store().resolve("format-99"));
        folder.noteDamage("a note that only that version can judge");
        List<Path> before = FileOperations.list(folder.store());

        assertThatThrownBy(() -> open(folder))
                .isInstanceOfSatisfying(
                        CommandFailure.class,
                        failure -> assertThat(failure.exitCode()).isEqualTo(CommandFailure.MISCONFIGURED))
                .hasMessageContaining("has format-99");
        assertThat(FileOperations.list(folder.store())).isEqualTo(before);
    }

    @Test
    void aStoreThatHasLostItsVersionIsDamaged() throws IOException {
        Files.delete(fillAndFind("format-1"));

        assertBeginsAgain();
    }

    @Test
    void theNewestDamagedStoresAreKeptAsFarAsThereIsRoom() throws IOException {
        for (int count = 0; count < 11; count++) {
            setAside(1_000);
        }
        assertThat(folder.data().toFile().list())
                .containsExactlyInAnyOrder("store.damaged.9", "store.damaged.10", "store.damaged.11");

        setAside(0);
        assertThat(folder.data().toFile().list()).containsExactlyInAnyOrder("store.damaged.11", "store.damaged.12");
    }

    @Test
    @Timeout(30)
    void aWriteWaitsWhileTheDiskIsFullAndThenGoesOn() throws Exception {
        var free = new AtomicLong(1_000);
        var checksWhileFull = new Semaphore(0);
        var diskGuard = new FullDiskGuard(folder.data(), 100, () -> {
            long bytes = free.get();
            checksWhileFull.release(bytes < 1_000 ? 1 : 0);
            return bytes;
        });
        try (var store = RocksStore.open(folder, diskGuard)) {
            free.set(99);
            var write = CompletableFuture.runAsync(() -> put(store, 1));
            checksWhileFull.acquire();
            free.set(149);
            checksWhileFull.acquire(2);

            assertThat(keys(store)).isEmpty();
            assertThatThrownBy(new HubCaller(null, null, diskGuard)::requireHealthy)
                    .hasMessageContaining("is full");

            free.set(150);
            write.join();
            assertThat(keys(store)).containsExactly("01");
        }
    }

    private void setAside(long freeBytes) throws IOException {
        Files.write(Files.createDirectories(folder.store()).resolve("table"), new byte[100]);
        new DamagedStores(folder.data()).add(folder.store(), freeBytes);
    }

    private static RocksStore open(StoreFolder folder) throws IOException {
        return RocksStore.open(folder, new FullDiskGuard(folder.data(), 0, () -> 0));
    }

    private static void put(Store store, int key) {
        store.write(List.of(new Store.Put(new byte[] {(byte) key}, new byte[1])));
        store.sync();
    }

    private static List<String> keys(Store store) {
        var keys = new ArrayList<String>();
        store.scan(new byte[0], (key, _) -> keys.add(hex(key)));
        return keys;
    }

    private static Path copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        for (Path file : FileOperations.list(from)) {
            Files.copy(file, to.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
        return to;
    }

    private void assertBeginsAgain() throws IOException {
        assertThatThrownBy(() -> open(folder)).isInstanceOf(CorruptException.class);
        assertThat(folder.setAside()).isNotEmptyDirectory();
        try (var store = open(folder)) {
            assertThat(store.get(new byte[] {1})).isNull();
        }
    }

    private Path fillAndFind(String ending) throws IOException {
        var value = new byte[200_000];
        new SplittableRandom(1).nextBytes(value);
        try (var store = open(folder)) {
            store.write(List.of(new Store.Put(new byte[] {1}, value), new Store.Put(new byte[] {2}, value)));
            store.sync();
        }
        open(folder).close(); // recovery turns the log into a table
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
