package skycube.wire.pages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import skycube.cube.ByteWriter;
import skycube.cube.Keys;

/** Writes the keys of one page into the streams of the {@link PageFormat}. */
final class KeyEncoder {
    /** A word is part of its keys' templates if one key in so many has it. */
    private static final int COMMON_DIVISOR = 32;

    private static final int LEAST_COMMON_COUNT = 4;

    private final PageWords words;
    private final ByteWriter[] streams;
    private final int commonCount;
    private final Keys templates = new Keys();
    private final ByteWriter template = new ByteWriter();

    /** The words that are the present key's holes. */
    private final IntArrayList holes = new IntArrayList();

    private int nextWord;

    KeyEncoder(PageWords words, ByteWriter[] streams) {
        this.words = words;
        this.streams = streams;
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
                template.varint(at - hole);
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
            int from = Math.max(words.start(holes.getInt(hole)), differsAt);
            int to = words.end(holes.getInt(hole));
            if (from == differsAt && from < to) {
                streams[PageFormat.STEPS].oneByte(text[from++] - byteBefore);
            }
            if (from < to) {
                streams[PageFormat.holeWithLater(holes.size() - 1 - hole)].raw(text, from, to - from);
            }
        }
    }
}
