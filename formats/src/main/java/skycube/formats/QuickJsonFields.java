package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static skycube.formats.JsonGrammar.BAD;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the wanted members of a line of strict JSON in one pass, as {@link JsonLayout} describes them. It declines other lines. */
final class QuickJsonFields {
    private final byte[][] names;
    private final Map<String, Integer> indexes = new HashMap<>();

    QuickJsonFields(Set<String> wanted) {
        List<String> all = List.copyOf(wanted);
        names = all.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
        all.forEach(name -> indexes.put(name, indexes.size()));
    }

    /** @param brace where the object begins */
    LineLayout.@Nullable Fields read(byte[] line, int brace) {
        if (names.length > Long.SIZE) {
            return null;
        }
        var scan = new Scan(line);
        int end = scan.members(brace, names.length == 0 ? 0 : -1L >>> -names.length, 0, 1);
        return end != BAD && JsonGrammar.skipSpace(scan.bytes, end) == line.length ? scan : null;
    }

    /** A set of names is a bit for each. {@code known} is how many of their first bytes the enclosing members have matched. */
    private final class Scan implements LineLayout.Fields {
        final byte[] bytes;
        final @Nullable String[] values = new String[names.length];

        Scan(byte[] line) {
            bytes = JsonGrammar.padded(line);
        }

        @Override
        public @Nullable String get(String name) {
            return indexes.get(name) instanceof Integer index ? values[index] : null;
        }

        int members(int brace, long possible, int known, int depth) {
            int at = JsonGrammar.skipSpace(bytes, brace + 1);
            if (bytes[at] == '}') {
                return at + 1;
            }
            while (bytes[at] == '"') {
                int nameEnd = JsonGrammar.skipPlainText(bytes, at + 1);
                int value = bytes[nameEnd] == '"' ? JsonGrammar.skipColon(bytes, nameEnd + 1) : BAD;
                int end = value == BAD
                        ? BAD
                        : value(value, goingOnWith(possible, known, at + 1, nameEnd), known + nameEnd - at - 1, depth);
                at = end == BAD ? BAD : JsonGrammar.skipSpace(bytes, end);
                if (at == BAD || bytes[at] != ',') {
                    return at != BAD && bytes[at] == '}' ? at + 1 : BAD;
                }
                at = JsonGrammar.skipSpace(bytes, at + 1);
            }
            return BAD;
        }

        /** Those that go on with this member's name, and then end or have a dot. */
        private long goingOnWith(long possible, int known, int from, int to) {
            long found = 0;
            int end = known + to - from;
            for (long left = possible; left != 0; left &= left - 1) {
                byte[] name = names[Long.numberOfTrailingZeros(left)];
                if ((name.length == end || (name.length > end && name[end] == '.'))
                        && Arrays.equals(name, known, end, bytes, from, to)) {
                    found |= Long.lowestOneBit(left);
                }
            }
            return found;
        }

        private int value(int at, long possible, int known, int depth) {
            if (possible == 0 || depth == JsonGrammar.MAX_DEPTH) {
                return possible == 0 ? JsonGrammar.skipValue(bytes, at, depth) : BAD;
            }
            if (bytes[at] == '{') {
                return members(at, possible, known + 1, depth + 1);
            }
            if (bytes[at] == '[') {
                return elements(at, possible, known, depth + 1);
            }
            int end = bytes[at] == '"'
                    ? JsonGrammar.skipRestOfText(bytes, at + 1)
                    : JsonGrammar.skipValue(bytes, at, depth);
            for (long left = possible; left != 0 && end != BAD; left &= left - 1) {
                int index = Long.numberOfTrailingZeros(left);
                if (names[index].length == known && values[index] == null) {
                    values[index] = textOf(at, end);
                }
            }
            return end;
        }

        private int elements(int bracket, long possible, int known, int depth) {
            int at = JsonGrammar.skipSpace(bytes, bracket + 1);
            if (bytes[at] == ']') {
                return at + 1;
            }
            while (true) {
                int end = value(at, possible, known, depth);
                at = end == BAD ? BAD : JsonGrammar.skipSpace(bytes, end);
                if (at == BAD || bytes[at] != ',') {
                    return at != BAD && bytes[at] == ']' ? at + 1 : BAD;
                }
                at = JsonGrammar.skipSpace(bytes, at + 1);
            }
        }

        private String textOf(int from, int to) {
            if (bytes[from] != '"') {
                return bytes[from] == 'n' ? "" : new String(bytes, from, to - from, ISO_8859_1);
            }
            if (JsonGrammar.skipPlainText(bytes, from + 1) == to - 1) {
                return new String(bytes, from + 1, to - from - 2, ISO_8859_1);
            }
            var text = new Unescaper(to - from);
            return new String(text.utf8, 0, text.unescape(bytes, from + 1, to - 1), UTF_8);
        }
    }
}
