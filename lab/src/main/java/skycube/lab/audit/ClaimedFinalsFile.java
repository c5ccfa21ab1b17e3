package skycube.lab.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.NodeHttpClient;

/** Final answers, thinned for {@link ReductionMerger}, as a {@link CompressedLineFile} of JSON. */
public final class ClaimedFinalsFile implements AutoCloseable {
    public static final String NAME = "claims.ndjson.zst";

    private final CompressedLineFile lines;

    public ClaimedFinalsFile(Path file) throws IOException {
        lines = new CompressedLineFile(file);
    }

    /** The claim must be whole. */
    public void add(ClaimedFinal claim) throws IOException {
        SelectClauses select = SelectClauses.parse(claim.sql());
        String limit = GroupSample.limit(select, claim);
        lines.add(NodeHttpClient.JSON.writeValueAsString(
                GroupSample.keep(select, claim, hash -> hash.compareTo(limit) <= 0)));
    }

    public static List<ClaimedFinal> read(Path file) throws IOException {
        var claims = new ArrayList<ClaimedFinal>();
        CompressedLineFile.read(file, line -> claims.add(NodeHttpClient.JSON.readValue(line, ClaimedFinal.class)));
        return claims;
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
