package skycube.app.hub;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import skycube.app.SystemClock;
import skycube.cube.CorruptException;
import skycube.cube.SharedMemoryFolder;
import skycube.cube.SpillChecks;
import skycube.hub.model.Store;

/**
 * A hub's store on RocksDB, in about 100 MB of memory, or more if {@link WriteBufferSizing} allows. Damage shows as a {@link CorruptException}, and so does a gap,
 * which the {@link WriteGapCheck} reveals. The hub's keys are stored behind the byte 1, to keep them apart from the chain's.
 */
public final class RocksStore implements Store, AutoCloseable {
    private static final byte HUB_TABLE = 1;
    /** Deleting more than this key by key would read too much. */
    private static final long MOST_DELETED_BY_KEY_BYTES = 16 << 20;

    private static final long CACHE_BYTES = 32 << 20;
    /** Up to this size all checksums are read at the start, which takes seconds. Beyond it, as each block is used. */
    private static final long MAX_VERIFIED_BYTES = 2L << 30;

    /** A hub syncs for each large frame of a site, and a busy site sends several in a second. */
    private static final long SLOW_SYNC_MILLIS = 300;

    private static final int SLOW_SYNCS_IN_A_ROW = 5;

    private interface Visitor {
        void visit(RocksIterator entry) throws RocksDBException;
    }

    private final StoreFolder folder;
    private final FullDiskGuard diskGuard;
    private final Options options;
    private final RocksDB database;
    private final WriteGapCheck gapCheck;
    private final SharedMemoryWriteMarker writeMarker;
    private final boolean isKnownCurrent;
    private final boolean isKnownOld;
    private final WriteBufferSizing buffers =
            new WriteBufferSizing(Runtime.getRuntime().maxMemory());
    private final WriteOptions unsynced = new WriteOptions();
    private final AtomicInteger slowSyncs = new AtomicInteger();
    private volatile Consumer<CorruptException> onDamage = _ -> {};

    private RocksStore(StoreFolder folder, FullDiskGuard diskGuard, Options options, RocksDB database)
            throws IOException {
        this.folder = folder;
        this.diskGuard = diskGuard;
        this.options = options;
        this.database = database;
        var markers = new ArrayList<byte[]>();
        iterate(new byte[] {WriteGapCheck.TABLE}, entry -> markers.add(entry.key()));
        this.gapCheck = new WriteGapCheck(markers);
        writeMarker = new SharedMemoryWriteMarker(SharedMemoryFolder.usual(), folder.data());
        isKnownCurrent = writeMarker.recall().filter(gapCheck::hasReached).isPresent();
        isKnownOld = !isKnownCurrent && writeMarker.recall().isPresent();
        if (isKnownCurrent) {
            writeMarker.begin();
        } else {
            writeMarker.forget();
        }
    }

    /** Opens the store in a hub's data folder, for a program other than that hub. */
    public static RocksStore open(Path data) throws IOException {
        return open(new StoreFolder(data), FullDiskGuard.of(data));
    }

    /** Like each write, this waits while the disk is full. */
    static RocksStore open(StoreFolder folder, FullDiskGuard diskGuard) throws IOException {
        diskGuard.awaitRoom();
        folder.prepare();
        folder.loadNativeLibrary();
        Options options = options();
        RocksDB database = null;
        try {
            database = RocksDB.open(options, folder.store().toString());
            if (database.getLongProperty("rocksdb.live-sst-files-size") <= MAX_VERIFIED_BYTES) {
                database.verifyChecksum();
            }
            return new RocksStore(folder, diskGuard, options, database);
        } catch (RocksDBException | CorruptException e) {
            if (database != null) {
                database.close();
            }
            options.close();
            throw e instanceof RocksDBException rocks ? failure(folder, rocks) : damage(folder, e);
        }
    }

    /** The listener hears of damage on whichever thread meets it, which may be a request's, before that thread throws. */
    void onDamage(Consumer<CorruptException> listener) {
        onDamage = listener;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return database.get(stored(key));
        } catch (RocksDBException e) {
            throw reported(e);
        }
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        iterate(stored(prefix), entry -> {
            byte[] key = entry.key();
            visitor.accept(Arrays.copyOfRange(key, 1, key.length), entry.value());
        });
    }

    @Override
    public byte @Nullable [] firstKeyFrom(byte[] prefix, byte[] from) {
        try (var bound = new Slice(successor(stored(prefix)));
                var reading = new ReadOptions().setIterateUpperBound(bound);
                var entry = database.newIterator(reading)) {
            entry.seek(stored(from));
            entry.status();
            return entry.isValid() ? Arrays.copyOfRange(entry.key(), 1, entry.key().length) : null;
        } catch (RocksDBException e) {
            throw reported(e);
        }
    }

    @Override
    public synchronized void write(List<Change> changes) {
        if (changes.isEmpty()) {
            return;
        }
        SpillChecks.beforeOutput();
        diskGuard.awaitRoom();
        var written = new TreeSet<byte[]>(Arrays::compareUnsigned);
        boolean deletes = changes.stream().anyMatch(Delete.class::isInstance);
        try (var batch = new WriteBatch()) {
            buffers.reviewIfDue(database, diskGuard, SystemClock.elapsed());
            for (Change change : changes) {
                switch (change) {
                    case Put(byte[] key, byte[] value) -> {
                        batch.put(stored(key), value);
                        if (deletes) {
                            written.add(stored(key));
                        }
                    }
                    case Remove(byte[] key) -> batch.delete(stored(key));
                    case Delete(byte[] prefix) -> delete(stored(prefix), written, batch);
                }
            }
            gapCheck.extend(batch);
            database.write(unsynced, batch);
            writeMarker.write(gapCheck.newest());
        } catch (RocksDBException e) {
            throw failure(folder, e);
        }
    }

    @Override
    public void sync() {
        long began = SystemClock.elapsed();
        try {
            database.syncWal();
            boolean isSlow = SystemClock.elapsed() - began >= SLOW_SYNC_MILLIS;
            slowSyncs.updateAndGet(count -> isSlow ? Math.min(count + 1, SLOW_SYNCS_IN_A_ROW) : 0);
        } catch (RocksDBException e) {
            throw failure(folder, e);
        }
    }

    @Override
    public boolean isSlow() {
        return slowSyncs.get() == SLOW_SYNCS_IN_A_ROW;
    }

    @Override
    public long freeBytes() {
        return diskGuard.spareBytes();
    }

    @Override
    public boolean isKnownCurrent() {
        return isKnownCurrent;
    }

    @Override
    public boolean isKnownOld() {
        return isKnownOld;
    }

    @Override
    public synchronized void markCurrent() {
        writeMarker.begin();
        writeMarker.write(gapCheck.newest());
    }

    @Override
    public void close() {
        writeMarker.close();
        database.close();
        unsynced.close();
        options.close();
    }

    /**
     * Key by key, because every read pays for each range tombstone until it is flushed. But that reads all that it
     * deletes, which would take seconds for a flood.
     */
    private void delete(byte[] prefix, TreeSet<byte[]> writtenInBatch, WriteBatch batch) throws RocksDBException {
        byte[] end = successor(prefix);
        if (bytesOnDisk(prefix, end) > MOST_DELETED_BY_KEY_BYTES) {
            batch.deleteRange(prefix, end);
            return;
        }
        iterate(prefix, entry -> batch.delete(entry.key()));
        for (byte[] key : writtenInBatch.subSet(prefix, end)) {
            batch.delete(key);
        }
    }

    private long bytesOnDisk(byte[] from, byte[] to) {
        try (var start = new Slice(from);
                var end = new Slice(to)) {
            return database.getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    private void iterate(byte[] prefix, Visitor visitor) {
        try (var bound = new Slice(successor(prefix));
                var reading = new ReadOptions().setIterateUpperBound(bound);
                var entry = database.newIterator(reading)) {
            for (entry.seek(prefix); entry.isValid(); entry.next()) {
                visitor.visit(entry);
            }
            entry.status();
        } catch (RocksDBException e) {
            throw reported(e);
        }
    }

    private RuntimeException reported(RocksDBException cause) {
        RuntimeException failure = failure(folder, cause);
        if (failure instanceof CorruptException damage) {
            onDamage.accept(damage);
        }
        return failure;
    }

    private static byte[] stored(byte[] key) {
        byte[] stored = new byte[1 + key.length];
        stored[0] = HUB_TABLE;
        System.arraycopy(key, 0, stored, 1, key.length);
        return stored;
    }

    /** The first key beyond all that begin so. There is one, because no stored key begins with 0xff. */
    private static byte[] successor(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xff) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }

    private static Options options() {
        var tables = new BlockBasedTableConfig()
                .setBlockCache(new LRUCache(CACHE_BYTES))
                .setCacheIndexAndFilterBlocks(true)
                .setBlockSize(16 << 10)
                .setFilterPolicy(new BloomFilter(10));
        return withNewManifestForEachChange()
                .setCreateIfMissing(true)
                // It stops at the first bad record, which leaves an old store, and a hub catches up from any old store.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                .setTableFormatConfig(tables)
                .setWriteBufferSize(WriteBufferSizing.LEAST_BYTES)
                .setMaxWriteBufferNumber(4)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxOpenFiles(512)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(2);
    }

    /**
     * RocksDB takes a torn end of its manifest, the list of its files, for damage to the whole store. With these settings it never appends
     * to the manifest in use: each flush or compaction writes a new one, syncs it, and only then switches to it by a rename.
     */
    private static Options withNewManifestForEachChange() {
        var settings = new Properties();
        settings.setProperty("max_manifest_file_size", "1");
        settings.setProperty("max_manifest_space_amp_pct", "0");
        try (var database = requireNonNull(DBOptions.getDBOptionsFromProps(settings));
                var table = new ColumnFamilyOptions()) {
            return new Options(database, table);
        }
    }

    /** A full or failing disk is not damage: starting empty would mend nothing. */
    private static RuntimeException failure(StoreFolder folder, RocksDBException cause) {
        Status.Code code = cause.getStatus() == null
                ? Status.Code.Undefined
                : cause.getStatus().getCode();
        String what = folder.store() + ": " + cause.getMessage();
        if (code == Status.Code.IOError && !what.contains("No such file")) {
            return new UncheckedIOException(
                    what + "; make room on the disk or mend it, and start the hub again", new IOException(cause));
        }
        return damage(folder, cause);
    }

    private static CorruptException damage(StoreFolder folder, Exception cause) {
        String what = folder.store() + ": " + cause.getMessage();
        folder.noteDamage(what);
        return new CorruptException(what, cause);
    }
}
