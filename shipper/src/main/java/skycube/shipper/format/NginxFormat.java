package skycube.shipper.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import skycube.shipper.refusal.Refusal;

/** Turns the lines of an nginx access log into records of the default schema. */
public final class NginxFormat implements LineFormat {
    /** nginx's {@code combined}, and the two things that it lacks. */
    public static final String DEFAULT =
            "$remote_addr - $remote_user [$time_local] \"$request\" $status $body_bytes_sent"
                    + " \"$http_referer\" \"$http_user_agent\" $host $request_time";

    /** A request line may name its target as a whole URL. */
    private static final Pattern ORIGIN = Pattern.compile("^https?://[^/]*/?");

    private static final DateTimeFormatter TIME_LOCAL =
            DateTimeFormatter.ofPattern("dd/MMM/yyyy:HH:mm:ss Z", Locale.ENGLISH);

    private final NginxTemplate template;
    private final Map<String, Function<MatchResult, Object>> fields = new LinkedHashMap<>();

    /** @param extras more fields, each with the variable whose text it takes */
    public NginxFormat(String logFormat, Map<String, String> extras) {
        template = new NginxTemplate(logFormat);
        bind("ts", NginxFormat::time, "msec", "time_iso8601", "time_local");
        bind("domain", (_, text) -> text, "host", "http_host", "server_name");
        bind("path", NginxFormat::path, "request_uri", "request", "uri");
        bind("status", (_, text) -> Long.parseLong(text), "status");
        bind("bytes", (_, text) -> Long.parseLong(text), "body_bytes_sent", "bytes_sent");
        bind("latency_us", (_, text) -> shifted(text, 6), "request_time");
        extras.forEach((field, variable) -> bind(field, (_, text) -> text, variable.replace("$", "")));
    }

    /** A line that does not fit the format is passed on as it is, so that the site counts it and keeps a sample. */
    @Override
    public byte[] toJsonLines(byte[] lines) {
        var json = new ByteArrayOutputStream(lines.length);
        for (String line : new String(lines, ISO_8859_1).split("\r?\n")) {
            json.writeBytes(template.match(line).flatMap(this::toJson).orElseGet(() -> line.getBytes(ISO_8859_1)));
            json.write('\n');
        }
        return json.toByteArray();
    }

    private Optional<byte[]> toJson(MatchResult line) {
        try {
            ObjectNode record = Json.object();
            fields.forEach((name, value) -> record.putPOJO(name, value.apply(line)));
            return Optional.of(record.toString().getBytes(UTF_8));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    /** Takes the first of those variables that the format has. */
    private void bind(String field, BiFunction<String, String, Object> convert, String... variables) {
        String variable = Arrays.stream(variables)
                .filter(template::has)
                .findFirst()
                .orElseThrow(() ->
                        new Refusal("--log-format: %s needs $%s".formatted(field, String.join(" or $", variables))));
        fields.put(field, line -> convert.apply(variable, template.valueOf(variable, line)));
    }

    private static Object time(String variable, String text) {
        return switch (variable) {
            case "msec" -> shifted(text, 3);
            case "time_local" ->
                OffsetDateTime.parse(text, TIME_LOCAL).toInstant().toEpochMilli();
            default -> text;
        };
    }

    /** Without the query, which would make nearly every path a group of its own. A garbled request has the path "-". */
    private static String path(String variable, String text) {
        String[] words = text.split(" +", 3);
        String target = !variable.equals("request") ? text : words.length > 1 ? words[1] : "-";
        int query = variable.equals("uri") ? -1 : target.indexOf('?');
        return ORIGIN.matcher(query < 0 ? target : target.substring(0, query)).replaceFirst("/");
    }

    private static long shifted(String decimal, int places) {
        return new BigDecimal(decimal).movePointRight(places).longValue();
    }
}
