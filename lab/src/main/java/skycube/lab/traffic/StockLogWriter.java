package skycube.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Writes requests as the server of a stock format logs them, by the templates in {@code log-lines.txt}. For one thread at a time. */
public final class StockLogWriter {
    public static final List<String> AGENTS = List.of(
            "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36",
            "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.5 Safari/605.1.15",
            "Mozilla/5.0 (Linux; Android 14; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36",
            "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0",
            "AppleCoreMedia/1.0.0.22F76",
            "curl/8.14.1");

    private static final List<byte[]> AGENT_BYTES =
            AGENTS.stream().map(agent -> agent.getBytes(UTF_8)).toList();

    /** Text and the names of values, in turn. */
    private final String[] parts;

    private final byte[][] texts;
    private final Map<String, byte[]> timesByPattern = new HashMap<>();
    private long lastMillis;
    private long count;

    public StockLogWriter(String format) {
        parts = Pattern.compile("[<>]").split(templateOf(format) + "\n", -1);
        texts = List.of(parts).stream().map(part -> part.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    private static String templateOf(String format) {
        try (InputStream file = Objects.requireNonNull(StockLogWriter.class.getResourceAsStream("log-lines.txt"))) {
            return new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(format + " = "))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(format + " is no stock format"))
                    .substring(format.length() + " = ".length());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void write(Request request, long millis, ByteBuffer out) {
        if (millis != lastMillis) {
            lastMillis = millis;
            timesByPattern.clear();
        }
        count++;
        for (int part = 0; part < parts.length; part++) {
            if (part % 2 == 0) {
                out.put(texts[part]);
            } else {
                writeValue(parts[part], request, out);
            }
        }
    }

    private void writeValue(String name, Request request, ByteBuffer out) {
        switch (name) {
            case "domain" -> out.put(request.domain());
            case "path" -> out.put(request.path());
            case "agent" -> out.put(AGENT_BYTES.get((int) (count % AGENTS.size())));
            case "byte" -> number(count * 37 % 251, out);
            case "id" -> number(count * 0x9E3779B97F4A7C15L >>> 1, out);
            case "status" -> number(request.status(), out);
            case "bytes" -> number(request.bytes(), out);
            case "seconds" -> thousandths(request.latencyMicros() / 1_000, out);
            case "millis" -> number(request.latencyMicros() / 1_000, out);
            case "micros" -> number(request.latencyMicros(), out);
            case "epoch" -> thousandths(lastMillis, out);
            case "start-nanos" -> number(lastMillis * 1_000_000, out);
            case "end-nanos" -> number(lastMillis * 1_000_000 + request.latencyMicros() * 1_000L, out);
            default -> out.put(timesByPattern.computeIfAbsent(name, this::time));
        }
    }

    private byte[] time(String pattern) {
        return DateTimeFormatter.ofPattern(pattern, Locale.US)
                .format(Instant.ofEpochMilli(lastMillis).atOffset(ZoneOffset.UTC))
                .getBytes(UTF_8);
    }

    private static void thousandths(long number, ByteBuffer out) {
        number(number / 1_000, out);
        int point = out.position();
        number(1_000 + number % 1_000, out);
        out.put(point, (byte) '.');
    }

    private static void number(long number, ByteBuffer out) {
        out.position(NumberOutput.outputLong(number, out.array(), out.position()));
    }
}
