package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Turns a line of a log into a record, the line of JSON that a site takes. */
public interface LineFormat {
    static LineFormat json() {
        return JsonFormat.INSTANCE;
    }

    Pattern WHOLE_SECOND = Pattern.compile("\\s*([1-9]\\d*000|\\d{10}|\"[^\".]*\")\\s*");

    /** Within one whole second, two files can have fewer different lines than this in common by chance. */
    int CONVINCING_LINES = 4;

    /** Whether that many different lines with this one time are more than two logs have in common by chance. */
    static boolean isConvincing(int lines, String time) {
        return lines >= CONVINCING_LINES || !WHOLE_SECOND.matcher(time).matches();
    }

    /** The meaning of what {@link #timeOf} gives, if it has one. */
    static Optional<Long> millisOf(String time) {
        return LogTimeParser.millisOf(time.strip().replace("\"", "")).stream()
                .boxed()
                .findFirst();
    }

    /** Whether the line may name the columns of later ones, in some format. */
    static boolean mayBeHeader(byte[] line) {
        return new String(line, ISO_8859_1).contains(W3cExtendedLayout.HEADER);
    }

    /** @param text a line that is not blank, without its end or a byte order mark */
    ParsedLine parseText(byte[] text);

    /** Two formats with the same description read every line alike. */
    default String description() {
        return "";
    }

    /** The fields that a mapping reads. */
    default Set<String> fields() {
        return Set.of();
    }

    /** The words of its {@code skip}. They include every member of a JSON line by which it tells a server's own messages from requests. */
    default Set<String> fieldsOfMessages() {
        return Set.of();
    }

    /** How long after its time a line may appear in the log. */
    default Duration delay() {
        return Duration.ZERO;
    }

    /**
     * Lines that make another reader forget its headers, and know those that this one has seen. The format's own names are
     * not among them, since those may yet be mended. It is empty only for a format whose lines never depend on earlier ones.
     */
    default List<String> headers() {
        return List.of();
    }

    /** A reader of this format that has seen no header, and shares none with this one. */
    default LineFormat fresh() {
        return this;
    }

    /**
     * A reader that shares this one's headers. A column for which a line has no value takes one from that JSON object: by the column's fields, or else
     * by its own name.
     */
    default LineFormat withDefaults(byte[] object) {
        return this;
    }

    /** As {@link #fresh}, but it takes no line by the format's own names of columns. Its {@link #headers} say so. */
    default LineFormat withUnknownColumns() {
        return after(fresh().headers().stream()
                .map(header -> header.replace(W3cExtendedLayout.HEADER, W3cExtendedLayout.UNKNOWN_HEADER))
                .toList());
    }

    /** Whether its user has given it the layout, rather than taken a stock format's. */
    default boolean hasUsersLayout() {
        return false;
    }

    /** Whether it has seen a header without which its lines would fit the format all the same, and be misread. */
    default boolean contradictsOwnNames() {
        return false;
    }

    /** Whether no earlier line bears on these, as after {@link #withHeadersBefore}. */
    default boolean isSelfContained(byte[] lines) {
        return headers().isEmpty()
                || new String(lines, 0, LineBoundaries.end(lines, 0), UTF_8)
                        .equals(headers().getFirst() + "\n");
    }

    /** A reader of this format that has seen just these {@link #headers}. */
    default LineFormat after(List<String> headers) {
        LineFormat reader = fresh();
        headers.forEach(header -> reader.parse(header.getBytes(UTF_8)));
        return reader;
    }

    /** Quicker than {@link #parse}, for a caller that wants only the {@link #headers}. */
    default void noteIfHeader(byte[] line) {
        if (mayBeHeader(line)) {
            parse(line);
        }
    }

    /** Puts this reader's headers before the lines, so that any reader takes them alike. It then notes their own. */
    default byte[] withHeadersBefore(byte[] lines) {
        var all = new ByteArrayOutputStream();
        headers().forEach(header -> all.writeBytes((header + "\n").getBytes(UTF_8)));
        all.writeBytes(lines);
        LineBoundaries.forwards(lines).forEach(this::noteIfHeader);
        return all.toByteArray();
    }

    default ParsedLine parse(byte[] line) {
        byte[] text = LineBoundaries.textOf(line);
        if (LineBoundaries.isBlank(text)) {
            return new ParsedLine.NoRequest();
        }
        int forbidden = LineBoundaries.firstForbidden(text);
        if (forbidden < text.length) {
            return ParsedLine.Misfit.ofLayout(
                    text[forbidden] == 0
                            ? "the line has zero bytes, as after a power cut or in UTF-16. Logs must be UTF-8"
                            : "the line has a carriage return in it. Lines must end with LF or CRLF");
        }
        return parseText(text);
    }

    /** Whether the line is that of a request, and so has a time. A header or a blank line is not. */
    default boolean hasRecord(byte[] line) {
        return !recordOf(line).isEmpty();
    }

    /** The text of the line's time, if it has one. */
    default Optional<String> timeOf(byte[] line) {
        return timeOfRecord(recordOf(line));
    }

    /** The time of what a format has made of a request. */
    static Optional<Long> millisOfRecord(byte[] json) {
        return timeOfRecord(new String(json, ISO_8859_1)).flatMap(LineFormat::millisOf);
    }

    private static Optional<String> timeOfRecord(String record) {
        return TimeMember.in(record).map(time -> record.substring(time.start(), time.end()));
    }

    default Optional<Long> millisOfLine(byte[] line) {
        return timeOf(line).flatMap(LineFormat::millisOf);
    }

    /** What equal requests have in common. */
    default String withoutTime(byte[] line) {
        String record = recordOf(line);
        return TimeMember.in(record)
                .map(time -> record.substring(0, time.start()) + record.substring(time.end()))
                .orElse(record);
    }

    /** Whether the line is a whole record as it stands, with or without a line feed. */
    default boolean isWholeRecord(byte[] line) {
        try {
            return TimeMember.NAMES.stream().anyMatch(Json.MAPPER.readTree(recordOf(line))::has);
        } catch (IOException _) {
            return false;
        }
    }

    /** Has a character for each byte, and is empty if the line is no request. A CDN's inner request has one too. */
    private String recordOf(byte[] line) {
        return switch (parse(line)) {
            case ParsedLine.Request(byte[] json) -> new String(json, ISO_8859_1);
            case ParsedLine.NoRequest(byte[] json, boolean _) -> new String(json, ISO_8859_1);
            case ParsedLine.Misfit _ -> "";
        };
    }
}
