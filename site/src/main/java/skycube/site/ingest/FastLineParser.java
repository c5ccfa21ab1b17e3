package skycube.site.ingest;

import static skycube.formats.JsonGrammar.BAD;

import java.util.stream.Stream;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Schema;
import skycube.formats.JsonGrammar;
import skycube.formats.Unescaper;
import skycube.site.SiteTime;

/**
 * Reads a line straight into a batch's columns, allocating nothing. It takes exactly the lines that {@link ReferenceLineParser}
 * takes, but cannot say what is wrong with the others. For one thread at a time.
 */
final class FastLineParser {
    /** The result for a line whose only flaw is its time, which may be the fault of the site's clock. */
    static final int MAY_BE_TIMELY = BAD - 1;

    /** No valid number has more digits, and this many cannot overflow a long. */
    private static final int MAX_DIGITS = 18;

    /** How many members of a line have a cached prefix. Later members share the last one, and are read slowly. */
    private static final int LEADS = 128;

    private static final int END_OF_RECORD = FieldNameMatcher.UNKNOWN - 1;

    private final Field[] fields;
    private final FieldNameMatcher names;
    private final Unescaper nameBuffer = new Unescaper(LineLimits.MAX_TEXT_BYTES);
    /** A slot for each field, and then one for the time. */
    private final Slot[] slots;

    /** The text before each member's value in earlier lines, by the member's place in its line. */
    private final JsonMemberPrefix[] prefixes =
            Stream.generate(JsonMemberPrefix::new).limit(LEADS).toArray(JsonMemberPrefix[]::new);

    private final Slot time;
    private long lineCount;

    /** One value of the current line, held back until the whole line is known to be good. */
    private static final class Slot {
        final Unescaper buffer = new Unescaper(LineLimits.MAX_TEXT_BYTES);
        long setInLine;
        long number;
        boolean isNull;
        boolean escaped;
        int from;
        int to;

        byte[] source(byte[] line) {
            return escaped ? buffer.utf8 : line;
        }
    }

    FastLineParser(Schema schema) {
        fields = schema.fields().toArray(Field[]::new);
        names = new FieldNameMatcher(
                Stream.concat(schema.fields().stream().map(Field::name), Stream.of(LineLimits.TIME_FIELD))
                        .toList());
        slots = Stream.generate(Slot::new).limit(fields.length + 1).toArray(Slot[]::new);
        time = slots[fields.length];
    }

    /**
     * Adds the record if the line is good. The bytes must end as {@link JsonGrammar} asks.
     *
     * @return the place of the line feed, {@link JsonGrammar#BAD} or {@link #MAY_BE_TIMELY}
     */
    int read(byte[] bytes, int from, SiteTime now, BatchBuilder into) {
        lineCount++;
        int at = from;
        for (int member = 0; ; member++) {
            JsonMemberPrefix prefix = prefixes[Math.min(member, LEADS - 1)];
            if (!prefix.isAt(bytes, at) && !readLead(bytes, at, member == 0, prefix)) {
                return BAD;
            }
            at = JsonGrammar.skipSpace(bytes, at + prefix.length());
            if (prefix.index() == END_OF_RECORD) {
                break;
            }
            at = prefix.index() == FieldNameMatcher.UNKNOWN
                    ? JsonGrammar.skipValue(bytes, at, 1)
                    : readValue(bytes, at, prefix.index());
            if (at == BAD) {
                return BAD;
            }
        }
        if (bytes[at] != '\n' || !isComplete()) {
            return BAD;
        }
        if (!LineLimits.isTimely(time.number, now)) {
            return LineLimits.mayBeTimely(time.number, now) ? MAY_BE_TIMELY : BAD;
        }
        add(bytes, into);
        return at;
    }

    /** Reads from the line's start or a value's end up to the next value or the record's end. Returns false if the line is bad. */
    private boolean readLead(byte[] bytes, int from, boolean isFirst, JsonMemberPrefix into) {
        int mark = JsonGrammar.skipSpace(bytes, from);
        if (!isFirst && bytes[mark] == '}') {
            into.remember(bytes, from, mark + 1, END_OF_RECORD);
            return true;
        }
        int quote = bytes[mark] == (isFirst ? '{' : ',') ? JsonGrammar.skipSpace(bytes, mark + 1) : BAD;
        return quote != BAD && bytes[quote] == '"' && readName(bytes, from, quote, into);
    }

    private boolean readName(byte[] bytes, int leadStart, int quote, JsonMemberPrefix into) {
        int at = JsonGrammar.skipPlainText(bytes, quote + 1);
        int index;
        if (bytes[at] == '"') {
            index = names.indexOf(bytes, quote + 1, at++);
        } else {
            at = JsonGrammar.skipRestOfText(bytes, at);
            int length = at == BAD ? BAD : nameBuffer.unescape(bytes, quote + 1, at - 1);
            index = length == BAD ? FieldNameMatcher.UNKNOWN : names.indexOf(nameBuffer.utf8, 0, length);
        }
        at = at == BAD ? BAD : JsonGrammar.skipColon(bytes, at);
        if (at != BAD) {
            into.remember(bytes, leadStart, at, index);
        }
        return at != BAD;
    }

    private int readValue(byte[] bytes, int at, int index) {
        Slot slot = slots[index];
        if (slot.setInLine == lineCount) {
            return BAD;
        }
        slot.setInLine = lineCount;
        slot.isNull = bytes[at] == 'n';
        if (slot.isNull) {
            return slot != time && fields[index].canBeNull() ? JsonGrammar.skipValue(bytes, at, 1) : BAD;
        }
        boolean isText = slot == time ? bytes[at] == '"' : fields[index].type() == Column.Type.TEXT;
        int end = isText ? readText(bytes, at, slot) : readInteger(bytes, at, slot);
        if (end == BAD || (slot != time && (slot.number < 0 || slot.number > Column.MAX_INTEGER))) {
            return BAD;
        }
        if (slot == time && isText) {
            time.number = Rfc3339.parse(time.source(bytes), time.from, time.to);
        }
        return end;
    }

    private static int readText(byte[] bytes, int quote, Slot slot) {
        if (bytes[quote] != '"') {
            return BAD;
        }
        int at = JsonGrammar.skipPlainText(bytes, quote + 1);
        slot.escaped = bytes[at] != '"';
        if (!slot.escaped) {
            slot.from = quote + 1;
            slot.to = at;
            return slot.to - slot.from <= LineLimits.MAX_TEXT_BYTES ? at + 1 : BAD;
        }
        at = JsonGrammar.skipRestOfText(bytes, at);
        slot.from = 0;
        slot.to = at == BAD ? BAD : slot.buffer.unescape(bytes, quote + 1, at - 1);
        return slot.to == BAD ? BAD : at;
    }

    /** Stops before a fraction or an exponent, where the caller then finds no comma. */
    private static int readInteger(byte[] bytes, int from, Slot slot) {
        int first = bytes[from] == '-' ? from + 1 : from;
        int at = first;
        long value = 0;
        for (int count = Long.BYTES; count == Long.BYTES; at += count) {
            long word = JsonGrammar.word(bytes, at);
            count = DigitParser.leading(word);
            value = DigitParser.append(value, word, count);
        }
        slot.number = first == from ? value : -value;
        int digits = at - first;
        return digits == 0 || digits > MAX_DIGITS || (digits > 1 && bytes[first] == '0') ? BAD : at;
    }

    private boolean isComplete() {
        for (int index = 0; index < fields.length; index++) {
            if (slots[index].setInLine != lineCount && !fields[index].isOptional()) {
                return false;
            }
        }
        return time.setInLine == lineCount;
    }

    private void add(byte[] bytes, BatchBuilder into) {
        for (int index = 0; index < fields.length; index++) {
            Slot slot = slots[index];
            if (slot.isNull || slot.setInLine != lineCount) {
                into.setNull(fields[index]);
            } else if (fields[index].type() == Column.Type.TEXT) {
                into.text(fields[index], slot.source(bytes), slot.from, slot.to);
            } else {
                into.integer(fields[index], slot.number);
            }
        }
        into.end(time.number);
    }
}
