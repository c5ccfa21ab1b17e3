package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skycube.site.ingest.OtlpMessageReader.Member;

/**
 * Reads OTLP's attributes into an array with a place for each wanted name. A value there is a Long, a Double, a Boolean, the bytes of a
 * string, or {@link Empty}. The entries of a map get the map's name and a dot before their own, and an array stands for its first element.
 */
final class OtlpAttributeReader {
    /** What a value takes while it waits, beside the text that was paid for with the body. */
    private static final int VALUE_BYTES = 64;

    private static final int MAX_DEPTH = 4;

    private static final Member[] OF_ATTRIBUTE = {Member.KEY, Member.VALUE};
    private static final Member[] OF_VALUE = {
        Member.STRING, Member.BOOL, Member.INT, Member.DOUBLE, Member.ARRAY, Member.MAP, Member.BYTES
    };

    /** Stands for an attribute that is there without a value. Any other place that has the field comes first. */
    enum Empty {
        VALUE
    }

    /** What an {@code AnyValue} held: one value, or the entries of a map. */
    private static final class Value {
        @Nullable
        Object held = Empty.VALUE;

        @Nullable
        Object @Nullable [] entries;
    }

    private final OtlpMessageReader in;
    private final RequestMemoryBudget.Share share;

    /** The wanted names, and then each one's ends after a dot, which the entries of nested maps may have. */
    private final List<String> names;

    private final Map<String, Integer> places = new HashMap<>();

    OtlpAttributeReader(OtlpMessageReader in, List<String> wanted, RequestMemoryBudget.Share share) {
        this.in = in;
        this.share = share;
        names = new ArrayList<>(wanted);
        wanted.forEach(name -> places.put(name, places.size()));
        for (String name : wanted) {
            for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
                if (places.putIfAbsent(name.substring(dot + 1), places.size()) == null) {
                    names.add(name.substring(dot + 1));
                }
            }
        }
    }

    /** Reads one attribute. */
    void readInto(@Nullable Object[] values) throws IOException {
        readAttribute(values, 0);
    }

    /** Reads a map, whose entries keep their own names. */
    void readMapInto(@Nullable Object[] values) throws IOException {
        for (in.enter(); in.next(Member.VALUES) != null; ) {
            readAttribute(values, 0);
        }
    }

    private void readAttribute(@Nullable Object[] into, int depth) throws IOException {
        String key = null;
        var value = new Value();
        in.enter();
        while (in.next(OF_ATTRIBUTE) instanceof Member member) {
            if (member == Member.KEY) {
                key = new String(in.text(), UTF_8);
            } else {
                readValue(value, depth);
            }
        }
        if (key != null) {
            keep(key, value.held, into);
            for (int place = 0; value.entries != null && place < value.entries.length; place++) {
                if (value.entries[place] != null) {
                    keep(key + "." + names.get(place), value.entries[place], into);
                }
            }
        }
    }

    private void readValue(Value value, int depth) throws IOException {
        in.enter();
        while (in.next(OF_VALUE) instanceof Member member) {
            switch (member) {
                case STRING -> value.held = in.text();
                case BOOL -> value.held = in.flag();
                case INT -> value.held = in.integer();
                case DOUBLE -> value.held = in.real();
                case BYTES -> value.held = in.base64();
                case ARRAY -> readFirstElement(value, depth);
                default -> readEntries(value, depth);
            }
        }
    }

    private void readFirstElement(Value value, int depth) throws IOException {
        in.enter();
        for (boolean isFirst = true; in.next(Member.VALUES) != null; isFirst = false) {
            if (isFirst && depth < MAX_DEPTH) {
                readValue(value, depth + 1);
            } else {
                skipMessage();
            }
        }
    }

    private void readEntries(Value value, int depth) throws IOException {
        value.held = null;
        @Nullable Object[] entries = value.entries == null ? new Object[names.size()] : value.entries;
        value.entries = entries;
        for (in.enter(); in.next(Member.VALUES) != null; ) {
            if (depth < MAX_DEPTH) {
                readAttribute(entries, depth + 1);
            } else {
                skipMessage();
            }
        }
    }

    private void skipMessage() throws IOException {
        in.enter();
        var _ = in.next();
    }

    private void keep(String name, @Nullable Object value, @Nullable Object[] into) throws BodyException {
        if (value != null && places.get(name) instanceof Integer place && place < into.length) {
            share.growBy(VALUE_BYTES);
            into[place] = value;
        }
    }
}
