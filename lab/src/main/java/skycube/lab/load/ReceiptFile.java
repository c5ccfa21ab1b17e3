package skycube.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.Folders;

/**
 * One site's receipts, in about four bytes each: a {@link CompressedLineFile} whose lines hold the fields of {@link Receipt} in
 * their order, each as its difference from the line before.
 */
public final class ReceiptFile implements AutoCloseable {
    public static final String SUFFIX = ".receipts.zst";

    private static final int FIELDS = 8;

    private final CompressedLineFile lines;
    private long[] previous = new long[FIELDS];

    public ReceiptFile(Path file) throws IOException {
        lines = new CompressedLineFile(file);
    }

    public synchronized void add(Receipt receipt) throws IOException {
        long[] fields = {
            receipt.position(), receipt.fromMillis(), receipt.toMillis(), receipt.dueMillis(),
            receipt.savedMillis(), receipt.sealedBefore(), receipt.saved(), receipt.late()
        };
        lines.add(IntStream.range(0, FIELDS)
                .mapToObj(field -> Long.toString(fields[field] - previous[field]))
                .collect(Collectors.joining(" ")));
        previous = fields;
    }

    /** By rising position. */
    public static List<Receipt> read(Path file) throws IOException {
        var receipts = new ArrayList<Receipt>();
        long[] sum = new long[FIELDS];
        CompressedLineFile.read(file, line -> {
            String[] differences = line.split(" ");
            Arrays.setAll(sum, field -> sum[field] + Long.parseLong(differences[field]));
            receipts.add(new Receipt(sum[0], sum[1], sum[2], sum[3], sum[4], sum[5], sum[6], sum[7]));
        });
        receipts.sort(Comparator.comparingLong(Receipt::position));
        return receipts;
    }

    /** The receipts of each file named {@code SITE.receipts.zst} anywhere under the folder, by site. */
    public static SortedMap<String, List<Receipt>> readAll(Path folder) throws IOException {
        var sites = new TreeMap<String, List<Receipt>>();
        for (Path file : Folders.find(folder, SUFFIX)) {
            sites.put(file.getFileName().toString().replace(SUFFIX, ""), read(file));
        }
        return sites;
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
