package skycube.duckdb;

import java.io.DataInput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import skycube.cube.columns.ColumnBlock;

/** Answers a child's requests for blocks. It knows only one session's {@link BlockTable}s, so the child can reach no other rows. */
final class BlockServer {
    /** A child's thread scans this much in a few milliseconds, which hides the wait for the other threads' turns at the pipe. */
    private static final int BATCH_BYTES = 512 << 10;

    private static final int MAX_BATCH_BLOCKS = 64;

    /** Each may hold an archive's rows. */
    private static final int MAX_OPEN_SCANS = 64;

    private static final class Scan {
        final Iterator<ColumnBlock> blocks;
        final List<byte[]> batch = new ArrayList<>();

        Scan(Iterator<ColumnBlock> blocks) {
            this.blocks = blocks;
            fill();
        }

        void fill() {
            batch.clear();
            for (int bytes = 0; bytes < BATCH_BYTES && batch.size() < MAX_BATCH_BLOCKS && blocks.hasNext(); ) {
                batch.add(blocks.next().toBytes());
                bytes += batch.getLast().length;
            }
        }
    }

    private final List<BlockTable> tables = new ArrayList<>();
    private final Map<Long, Scan> scans = new HashMap<>();

    /** Returns the number by which the child asks for it. */
    int add(BlockTable table) {
        tables.add(table);
        return tables.size() - 1;
    }

    /** The caller has read {@link Protocol#BLOCKS}. The next batch is made while the child works on this one. */
    void serve(DataInput in, DataOutputStream out) throws IOException {
        long number = in.readLong();
        BlockTable table = tables.get(readBelow(tables.size(), in));
        var columns = new ArrayList<Integer>();
        for (int left = readBelow(table.columns().size() + 1, in); left > 0; left--) {
            columns.add(readBelow(table.columns().size(), in));
        }
        Scan scan = scans.computeIfAbsent(number, _ -> new Scan(table.scan().apply(columns)));
        if (scans.size() > MAX_OPEN_SCANS) {
            throw new DuckDbException(
                    DuckDbException.Kind.TOO_LARGE,
                    "it reads answers in more than " + MAX_OPEN_SCANS + " places at once");
        }
        out.writeInt(scan.batch.size());
        for (byte[] block : scan.batch) {
            out.writeInt(block.length);
            out.write(block);
        }
        out.flush();
        if (scan.batch.isEmpty()) {
            scans.remove(number);
        } else {
            scan.fill();
        }
    }

    private static int readBelow(int limit, DataInput in) throws IOException {
        int number = in.readInt();
        if (number < 0 || number >= limit) {
            throw new IOException("a request for blocks names something that the session does not have");
        }
        return number;
    }
}
