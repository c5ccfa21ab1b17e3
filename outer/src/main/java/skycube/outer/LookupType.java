package skycube.outer;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The types that a lookup's column can have. It has the first that all its values fit. */
enum LookupType {
    /** A number with a leading zero is a code, and stays text. */
    BIGINT("0|-?[1-9]\\d{0,17}", Long::valueOf),
    DOUBLE("-?(0|[1-9]\\d{0,14})(\\.\\d+)?([eE][-+]?\\d{1,2})?", Double::valueOf),
    BOOLEAN("true|false|TRUE|FALSE|True|False", Boolean::valueOf),
    DATE("\\d{4}-\\d\\d-\\d\\d", text -> millisOf(LocalDate.parse(text).atStartOfDay())),
    TIMESTAMP(
            "\\d{4}-\\d\\d-\\d\\d[ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,3})?)?Z?",
            text -> millisOf(LocalDateTime.parse(text.replace(' ', 'T').replace("Z", "")))),
    VARCHAR("(?s).*", text -> text);

    private final Pattern form;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<String, Object> parser;

    LookupType(String form, Function<String, Object> parser) {
        this.form = Pattern.compile(form);
        this.parser = parser;
    }

    boolean fits(String text) {
        try {
            return this == VARCHAR || (form.matcher(text).matches() && parse(text) != null);
        } catch (DateTimeException _) {
            return false;
        }
    }

    /** The value as a {@link Table} takes it. */
    Object parse(String text) {
        return parser.apply(text);
    }

    private static long millisOf(LocalDateTime time) {
        return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }
}
