package skycube.postgres;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import skycube.duckdb.TypedColumn;
import skycube.postgres.catalog.CatalogQuery;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.ReplyWriter;
import skycube.postgres.protocol.Request;
import skycube.postgres.text.Statement;
import skycube.postgres.text.TokenRewriteRule;

/** Reads a made-up statement and writes its rows to nowhere, so that the first client does not wait while the JVM loads and compiles that code. */
final class ProtocolWarmUp {
    private static final int ROWS = 3_000;

    private ProtocolWarmUp() {}

    static void run() {
        var _ = new Settings(Map.of("application_name", "psql"));
        Statement chart = Statement.allIn("SELECT t, sum(n) FROM public.minutes WHERE t > '2027-01-01' GROUP BY 1")
                .getFirst();
        var _ = CatalogQuery.of(TokenRewriteRule.OF_QUESTIONS.apply(chart));
        List<Field> fields = StatementResult.Rows.fieldsOf(
                List.of(new TypedColumn("t", "TIMESTAMP"), new TypedColumn("n", "HUGEINT")));
        try {
            var out = new ReplyWriter(OutputStream.nullOutputStream());
            out.rowDescription(fields, Request.Formats.TEXT);
            for (long row = 0; row < ROWS; row++) {
                out.row(List.of(row * 60_000, BigInteger.valueOf(row)), fields, Request.Formats.TEXT);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
