package skycube.site.ingest;

import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skycube.cube.BatchBuilder;
import skycube.cube.Digest;
import skycube.cube.Schema;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteSchema;

/**
 * Marks, in the site's log, each sender of a {@code #Fields} line that has as many columns as the format's own names, and differs
 * from those. While the site keeps that mark, the sender's lines are rejected unless their batch has a header.
 */
record ReorderingSenders(Function<Submission, CompletableFuture<Outcome>> log, SiteSchema siteSchema, long nowMillis) {
    /** It is a conflict if the sender has the mark, and a receipt if not. */
    Outcome askFor(String sender) {
        return submit(sender, 0);
    }

    Outcome add(String sender) {
        return submit(sender, 1);
    }

    private Outcome submit(String sender, long sequence) {
        String name = Sender.MARK_PREFIX + "fields-" + HexFormat.of().toHexDigits(Digest.of(sender));
        Schema schema = siteSchema.get();
        return log.apply(new Submission(
                        new Sender(name, sequence, 0),
                        new BatchBuilder(schema).build(),
                        List.of(),
                        0,
                        new ParseContext(nowMillis, 0, siteSchema.fieldsGainedIn(schema))))
                .join();
    }
}
