package skycube.wire.pages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.CorruptException;

/** Reads what a {@link KeyEncoder} wrote. Whatever the bytes, its keys ascend, or else it throws a {@link CorruptException}. */
final class KeyDecoder {
    /** It has one text more than holes. */
    private record Template(byte[][] texts, int[] holes) {}

    private final ByteReader[] streams;
    private final List<Template> templates = new ArrayList<>();
    private final List<byte[]> numbered = new ArrayList<>();

    /** By stream. */
    private final int[] lastNumbers;

    /** Each key is written over the one before, from where they differ. */
    private byte[] key = new byte[64];

    private int length;
    private long keyBytes;

    KeyDecoder(ByteReader[] streams) {
        this.streams = streams;
        lastNumbers = new int[streams.length];
    }

    byte[] key() {
        return key;
    }

    int length() {
        return length;
    }

    void next() {
        boolean isFirst = templates.isEmpty();
        int shared = streams[PageFormat.SHARED].below(length + 1);
        int byteBefore = shared < length ? key[shared] & 0xff : -1;
        Template template = nextTemplate();
        length = 0;
        for (int hole = 0; hole < template.holes.length; hole++) {
            int later = template.holes.length - 1 - hole;
            append(template.texts[hole], shared);
            if (template.holes[hole] == PageFormat.NUMBERED_HOLE) {
                append(nextWord(PageFormat.wordIdsOfHole(later)), shared);
            } else {
                spell(
                        template.holes[hole] - PageFormat.NUMBERED_HOLE,
                        PageFormat.lettersOfHole(later),
                        shared,
                        byteBefore);
            }
        }
        append(template.texts[template.holes.length], shared);
        if (!isFirst && (shared >= length || (key[shared] & 0xff) <= byteBefore || keyBytes >= PageFormat.KEY_BYTES)) {
            throw new CorruptException("a page's keys are out of order, or too long");
        }
        keyBytes += length;
    }

    private void append(byte[] text, int shared) {
        int skipped = Math.max(0, shared - length);
        int at = grow(text.length);
        if (skipped < text.length) {
            System.arraycopy(text, skipped, key, at + skipped, text.length - skipped);
        }
    }

    private void spell(int bytes, int stream, int shared, int byteBefore) {
        int from = Math.max(grow(bytes), shared);
        if (from == shared && from < length) {
            key[from++] = (byte) (Math.max(0, byteBefore) + streams[PageFormat.STEPS].oneByte());
        }
        if (from < length) {
            streams[stream].copyTo(key, from, length - from);
        }
    }

    /** Lengthens the key, and returns where the new bytes begin. */
    private int grow(int bytes) {
        length += bytes;
        if (length > PageFormat.MAX_PLAIN_BYTES) {
            throw new CorruptException("a page has a key of " + length + " bytes");
        }
        key = length > key.length ? Arrays.copyOf(key, 2 * length) : key;
        return length - bytes;
    }

    private byte[] nextWord(int stream) {
        int id = streams[stream].oneByte() | streams[PageFormat.HIGH_WORD_IDS].below(1 << 16) << 8;
        if (id == 1) {
            numbered.add(streams[PageFormat.NEW_WORDS].bytes());
        }
        lastNumbers[stream] = id == 0 ? lastNumbers[stream] : id == 1 ? numbered.size() - 1 : id - 2;
        if (lastNumbers[stream] >= numbered.size() || numbered.get(lastNumbers[stream]).length == 0) {
            throw new CorruptException("a page names a word that it has not spelled");
        }
        return numbered.get(lastNumbers[stream]);
    }

    private Template nextTemplate() {
        int id = streams[PageFormat.TEMPLATE_IDS].below(templates.size() + 1);
        if (id == templates.size()) {
            templates.add(readTemplate(streams[PageFormat.TEMPLATES]));
        }
        return templates.get(id);
    }

    private static Template readTemplate(ByteReader in) {
        var texts = new ArrayList<>(List.of(in.bytes()));
        var holes = new IntArrayList();
        for (int hole = in.below(PageFormat.MAX_PLAIN_BYTES); hole > 0; hole = in.below(PageFormat.MAX_PLAIN_BYTES)) {
            holes.add(hole);
            texts.add(in.bytes());
        }
        return new Template(texts.toArray(byte[][]::new), holes.toIntArray());
    }
}
