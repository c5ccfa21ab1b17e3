package skycube.wire.pages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;

/** Reads what a {@link KeyEncoder} wrote. Whatever the bytes, its keys ascend, or else it throws a {@link CorruptException}. */
final class KeyDecoder {
    /** @param holes where each begins and ends in the text */
    private record Template(byte[] text, int[] holes) {}

    private final ByteReader[] streams;
    private final List<Template> templates = new ArrayList<>();
    private byte[] key = new byte[64];
    private byte[] before = new byte[64];
    private int length;
    private long keyBytes;

    KeyDecoder(ByteReader[] streams) {
        this.streams = streams;
    }

    byte[] key() {
        return key;
    }

    int length() {
        return length;
    }

    void next() {
        boolean isFirst = templates.isEmpty();
        int lengthBefore = length;
        int shared = streams[PageFormat.SHARED].below(lengthBefore + 1);
        Template template = nextTemplate();
        length = template.text.length;
        byte[] spare = before.length < length ? new byte[2 * length] : before;
        before = key;
        key = spare;
        System.arraycopy(template.text, 0, key, 0, length);
        System.arraycopy(before, 0, key, 0, Math.min(shared, length));
        int byteBefore = shared < lengthBefore ? before[shared] & 0xff : -1;
        fill(template.holes, shared, Math.max(0, byteBefore));
        if (!isFirst && (shared >= length || (key[shared] & 0xff) <= byteBefore || keyBytes >= PageFormat.KEY_BYTES)) {
            throw new CorruptException("a page's keys are out of order, or too long");
        }
        keyBytes += length;
    }

    private void fill(int[] holes, int differsAt, int byteBefore) {
        for (int at = 0; at < holes.length; at += 2) {
            int from = Math.max(holes[at], differsAt);
            int to = holes[at + 1];
            if (from == differsAt && from < to) {
                key[from++] = (byte) (byteBefore + streams[PageFormat.STEPS].oneByte());
            }
            if (from < to) {
                streams[PageFormat.holeWithLater((holes.length - at) / 2 - 1)].copyTo(key, from, to - from);
            }
        }
    }

    private Template nextTemplate() {
        int id = streams[PageFormat.TEMPLATE_IDS].below(templates.size() + 1);
        if (id == templates.size()) {
            templates.add(readTemplate(streams[PageFormat.TEMPLATES]));
        }
        return templates.get(id);
    }

    private static Template readTemplate(ByteReader in) {
        var text = new ByteWriter();
        var holes = new IntArrayList();
        while (true) {
            byte[] fixed = in.bytes();
            int hole = in.below(PageFormat.MAX_PLAIN_BYTES
                    - text.raw(fixed, 0, fixed.length).size());
            if (hole == 0) {
                return new Template(text.toArray(), holes.toIntArray());
            }
            holes.add(text.size());
            holes.add(text.raw(new byte[hole], 0, hole).size());
        }
    }
}
