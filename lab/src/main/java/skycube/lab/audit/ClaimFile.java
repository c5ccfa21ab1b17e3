package skycube.lab.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import skycube.lab.client.Api;
import skycube.lab.client.LineFile;

/** Final answers, thinned for {@link Merger}, as a {@link LineFile} of JSON. */
public final class ClaimFile implements AutoCloseable {
    public static final String NAME = "claims.ndjson.zst";

    private final LineFile lines;

    public ClaimFile(Path file) throws IOException {
        lines = new LineFile(file);
    }

    /** The claim must be whole. */
    public void add(Claim claim) throws IOException {
        Select select = Select.parse(claim.sql());
        String limit = Thinning.limit(select, claim);
        lines.add(Api.JSON.writeValueAsString(Thinning.keep(select, claim, hash -> hash.compareTo(limit) <= 0)));
    }

    public static List<Claim> read(Path file) throws IOException {
        var claims = new ArrayList<Claim>();
        LineFile.read(file, line -> claims.add(Api.JSON.readValue(line, Claim.class)));
        return claims;
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
