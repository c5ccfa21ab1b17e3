package skycube.wire.pages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;

/** Writes the keys of one page into the streams of the {@link PageFormat}. */
final class KeyEncoder {
    /** A word is part of its keys' templates if one key in so many has it. */
    private static final int COMMON_DIVISOR = 32;

    private static final int LEAST_COMMON_COUNT = 4;

    /** A shorter word costs no more to spell than to number. */
    private static final int LEAST_NUMBERED_BYTES = 4;

    private final KeyWordFrequencies words;
    private final ByteWriter[] streams;
    private final int commonCount;
    private final NumberedKeySet templates = new NumberedKeySet();
    private final NumberedKeySet numbered = new NumberedKeySet();

    /** By stream. */
    private final int[] lastNumbers;

    private final ByteWriter template = new ByteWriter();

    /** The words that are the present key's holes. */
    private final IntArrayList holes = new IntArrayList();

    private int nextWord;

    KeyEncoder(KeyWordFrequencies words, ByteWriter[] streams) {
        this.words = words;
        this.streams = streams;
        lastNumbers = new int[streams.length];
        commonCount = Math.max(LEAST_COMMON_COUNT, words.keys() / COMMON_DIVISOR);
    }

    void writeAll() {
        byte[] text = words.text();
        for (int key = 0, before = 0; key < words.keys(); before = words.keyStart(key++)) {
            int start = words.keyStart(key);
            int end = words.keyStart(key + 1);
            int shared = Math.max(0, Arrays.mismatch(text, before, start, text, start, end));
            streams[PageFormat.SHARED].varint(shared);
            writeTemplate(start, end);
            writeHoles(start + shared, before + shared < start ? text[before + shared] : 0);
        }
    }

    private void writeTemplate(int start, int end) {
        template.clear();
        holes.clear();
        int at = start;
        for (; words.start(nextWord) < end; nextWord++) {
            if (words.count(nextWord) < commonCount) {
                int hole = words.start(nextWord);
                template.varint(hole - at).raw(words.text(), at, hole - at);
                at = words.end(nextWord);
                template.varint(PageFormat.NUMBERED_HOLE + (isNumbered(nextWord) ? 0 : at - hole));
                holes.add(nextWord);
            }
        }
        template.varint(end - at).raw(words.text(), at, end - at).varint(0);
        int known = templates.size();
        int id = templates.add(template.buffer(), 0, template.size());
        streams[PageFormat.TEMPLATE_IDS].varint(id);
        if (id == known) {
            streams[PageFormat.TEMPLATES].raw(template.buffer(), 0, template.size());
        }
    }

    /**
     * @param differsAt where in the text this key first differs from the one before
     * @param byteBefore what that one has there
     */
    private void writeHoles(int differsAt, int byteBefore) {
        byte[] text = words.text();
        for (int hole = 0; hole < holes.size(); hole++) {
            int later = holes.size() - 1 - hole;
            if (isNumbered(holes.getInt(hole))) {
                writeNumber(holes.getInt(hole), PageFormat.wordIdsOfHole(later));
                continue;
            }
            int from = Math.max(words.start(holes.getInt(hole)), differsAt);
            int to = words.end(holes.getInt(hole));
            if (from == differsAt && from < to) {
                streams[PageFormat.STEPS].oneByte(text[from++] - byteBefore);
            }
            if (from < to) {
                streams[PageFormat.lettersOfHole(later)].raw(text, from, to - from);
            }
        }
    }

    private boolean isNumbered(int word) {
        return words.count(word) >= LEAST_COMMON_COUNT && words.end(word) - words.start(word) >= LEAST_NUMBERED_BYTES;
    }

    private void writeNumber(int word, int stream) {
        int known = numbered.size();
        int length = words.end(word) - words.start(word);
        int number = numbered.add(words.text(), words.start(word), length);
        int id = number == known ? 1 : number == lastNumbers[stream] ? 0 : number + 2;
        lastNumbers[stream] = number;
        streams[stream].oneByte(id);
        streams[PageFormat.HIGH_WORD_IDS].varint(id >>> 8);
        if (number == known) {
            streams[PageFormat.NEW_WORDS].varint(length).raw(words.text(), words.start(word), length);
        }
    }
}
