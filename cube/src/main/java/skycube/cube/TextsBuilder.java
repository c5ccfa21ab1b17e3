package skycube.cube;

import java.util.Arrays;

/**
 * Builds one text column of a batch. It collects texts, and looks many of them up together, because the body that is being parsed
 * would push the dictionary out of the processor's cache between two single lookups.
 */
final class TextsBuilder {
    private static final int MAX_WAITING_BYTES = 64 << 10;
    private static final int MAX_WAITING_TEXTS = 4 << 10;

    private final TextDictionary dictionary = new TextDictionary();
    private int[] codes = new int[16];

    // The texts that have not been looked up yet, and the record of each.
    private byte[] bytes = new byte[256];
    private int[] offsets = new int[17];
    private int[] records = new int[16];
    private int waiting;

    /** Records come in rising order. */
    void set(int record, byte[] text, int from, int to) {
        if (waiting == records.length || offsets[waiting] + to - from > bytes.length) {
            makeRoom(to - from);
        }
        int start = offsets[waiting];
        System.arraycopy(text, from, bytes, start, to - from);
        records[waiting] = record;
        offsets[++waiting] = start + to - from;
    }

    Batch.Texts build(int size) {
        lookUpWaiting();
        return dictionary.toTexts(Arrays.copyOf(codes, size));
    }

    void clear() {
        waiting = 0;
        dictionary.clear();
    }

    private void makeRoom(int length) {
        if (waiting == MAX_WAITING_TEXTS || offsets[waiting] + length > MAX_WAITING_BYTES) {
            lookUpWaiting();
        }
        if (waiting == records.length) {
            records = Arrays.copyOf(records, 2 * waiting);
            offsets = Arrays.copyOf(offsets, 2 * waiting + 1);
        }
        if (offsets[waiting] + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(offsets[waiting] + length, 2 * bytes.length));
        }
    }

    private void lookUpWaiting() {
        if (waiting > 0 && records[waiting - 1] >= codes.length) {
            codes = Arrays.copyOf(codes, 2 * records[waiting - 1]);
        }
        int[] entries = dictionary.entriesOf(bytes, offsets, waiting);
        for (int text = 0; text < waiting; text++) {
            codes[records[text]] = entries[text];
        }
        waiting = 0;
    }
}
