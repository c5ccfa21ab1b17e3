package skycube.app.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import skycube.cube.Column;
import skycube.cube.Schema;

/** Makes up NDJSON for warming up the JVM. As in real traffic, a few values are common and most are rare. */
final class WarmUpLineGenerator {
    private final Schema schema;
    private final RandomGenerator random = new SplittableRandom(0);

    WarmUpLineGenerator(Schema schema) {
        this.schema = schema;
    }

    /** So many records of that time, and one bad line. */
    byte[] next(int records, long timeMillis) {
        var text = new StringBuilder();
        for (int record = 0; record < records; record++) {
            text.append("{\"ts\":").append(timeMillis);
            for (Column.Field field : schema.fields()) {
                appendValue(field, text.append(",\"").append(field.name()).append("\":"));
            }
            text.append(record % 2 == 0 ? "}\n" : ",\"other\":\"text\"}\n");
        }
        return text.append("a bad line").toString().getBytes(UTF_8);
    }

    private void appendValue(Column.Field field, StringBuilder text) {
        if (field.type() == Column.Type.INTEGER) {
            text.append(field.isMeasure() ? skewed(1_000_000) : 100 * skewed(6));
            return;
        }
        long rank = skewed(20_000);
        String name = Long.toString(rank * rank * rank, Character.MAX_RADIX);
        text.append(field.index() % 2 == 0 ? "\"www." : "\"/some/folder/")
                .append(name)
                .append(".example\"");
    }

    private long skewed(int limit) {
        return (long) Math.pow(limit, random.nextDouble());
    }
}
