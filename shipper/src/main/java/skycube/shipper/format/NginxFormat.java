package skycube.shipper.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import skycube.shipper.refusal.Refusal;

/** Turns the lines of an nginx access log into records of the default schema. */
public final class NginxFormat implements LineFormat {
    /** nginx's {@code combined}, and the two things that it lacks. */
    public static final String DEFAULT =
            "$remote_addr - $remote_user [$time_local] \"$request\" $status $body_bytes_sent"
                    + " \"$http_referer\" \"$http_user_agent\" $host $request_time";

    /** A site rejects longer text. A request that has such a value counts without it. */
    private static final int MAX_TEXT_BYTES = 16_384;

    private static final String MEND_AMBIGUITY =
            "Put the variables that can hold spaces between quotes in nginx's log_format";

    /** A column of the record, the variable that it takes, and how that variable's text becomes its value. */
    private record Column(String variable, BiFunction<String, String, Object> convert) {}

    private final NginxTemplate template;
    private final String description;
    private final boolean writesJson;
    private final Map<String, Column> columns = new LinkedHashMap<>();

    /** @param extras more fields, each with the variable whose text it takes */
    public NginxFormat(String logFormat, Map<String, String> extras) {
        template = new NginxTemplate(logFormat);
        writesJson = logFormat.stripLeading().startsWith("{");
        description = logFormat + " " + extras;
        bind("ts", NginxFormat::time, "msec", "time_iso8601", "time_local");
        bind("domain", (_, text) -> RequestFields.domainOf(text), "host", "http_host", "server_name");
        bind("path", NginxFormat::path, "request_uri", "request", "uri");
        bind("status", (_, text) -> Long.parseLong(text), "status");
        bind("bytes", (_, text) -> Long.parseLong(text), "body_bytes_sent", "bytes_sent");
        bind("latency_us", (_, text) -> shifted(text, 6), "request_time");
        extras.forEach((field, variable) -> bind(field, (_, text) -> text, variable.replace("$", "")));
    }

    @Override
    public ParsedLine parseText(byte[] text) {
        var line = new String(text, ISO_8859_1);
        try {
            return template.match(line).map(this::toRecord).orElseGet(() -> withoutMatch(line, text));
        } catch (DateTimeException _) {
            return ParsedLine.Misfit.ofValue("the line's time is no valid date");
        } catch (BoundedText.TooManyReads _) {
            return ParsedLine.Misfit.ofValue("the line can be split in too many ways. " + MEND_AMBIGUITY);
        }
    }

    @Override
    public String description() {
        return description;
    }

    /**
     * One shipper may follow logs of records beside nginx's. If nginx writes JSON itself, though, such a line is a
     * layout that has changed.
     */
    private ParsedLine withoutMatch(String line, byte[] text) {
        return !writesJson && JSON.parseText(text) instanceof ParsedLine.Request record
                ? record
                : new ParsedLine.Misfit(template.whyNot(line), !template.fitsWithAnyText(line));
    }

    private ParsedLine toRecord(NginxTemplate.Values values) {
        ObjectNode record = Json.object();
        for (var column : columns.entrySet()) {
            String variable = column.getValue().variable();
            if (!values.isCertain(variable)) {
                return ParsedLine.Misfit.ofValue(
                        "the line leaves in doubt where $" + variable + " is. " + MEND_AMBIGUITY);
            }
            Object value = column.getValue().convert().apply(variable, values.of(variable));
            record.putPOJO(
                    column.getKey(),
                    value instanceof String text && text.getBytes(UTF_8).length > MAX_TEXT_BYTES ? "-" : value);
        }
        return new ParsedLine.Request(record.toString().getBytes(UTF_8));
    }

    /** Takes the first of those variables that the format has. */
    private void bind(String field, BiFunction<String, String, Object> convert, String... variables) {
        String variable = Arrays.stream(variables)
                .filter(template::has)
                .findFirst()
                .orElseThrow(() ->
                        new Refusal("--log-format: %s needs $%s".formatted(field, String.join(" or $", variables))));
        columns.put(field, new Column(variable, convert));
    }

    private static Object time(String variable, String text) {
        return switch (variable) {
            case "msec" -> shifted(text, 3);
            case "time_local" ->
                OffsetDateTime.parse(text, Times.TIME_LOCAL).toInstant().toEpochMilli();
            default -> text;
        };
    }

    private static String path(String variable, String text) {
        return switch (variable) {
            case "request" -> RequestFields.pathOfRequestLine(text);
            case "request_uri" -> RequestFields.pathOfTarget(text);
            default -> text;
        };
    }

    private static long shifted(String decimal, int places) {
        return new BigDecimal(decimal).movePointRight(places).longValue();
    }
}
