package skycube.shipper.files;

import java.io.IOException;
import java.io.InputStream;

/** Reads a content as a stream that knows its position. It goes back a little without asking for bytes that it has had. */
final class ContentStream extends InputStream {
    private static final int BUFFER_BYTES = 64 << 10;
    /** More than a decompressor reads beyond the end of its data. */
    static final int KEPT_BYTES = 16 << 10;

    private final LogContent content;
    private byte[] buffer = {};
    private long bufferStart;
    private long position;
    private long mark;

    ContentStream(LogContent content) {
        this.content = content;
    }

    long position() {
        return position;
    }

    void seek(long offset) {
        position = offset;
    }

    boolean isAtEnd() throws IOException {
        return available() == 0;
    }

    @Override
    public int available() throws IOException {
        if (position < bufferStart || position >= bufferStart + buffer.length) {
            bufferStart = Math.max(0, position - KEPT_BYTES);
            buffer = content.read(bufferStart, BUFFER_BYTES);
        }
        return (int) Math.max(0, bufferStart + buffer.length - position);
    }

    @Override
    public int read() throws IOException {
        return isAtEnd() ? -1 : buffer[(int) (position++ - bufferStart)] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (isAtEnd()) {
            return -1;
        }
        int count = Math.min(length, available());
        System.arraycopy(buffer, (int) (position - bufferStart), into, offset, count);
        position += count;
        return count;
    }

    @Override
    public boolean markSupported() {
        return true;
    }

    @Override
    public void mark(int limit) {
        mark = position;
    }

    @Override
    public void reset() {
        position = mark;
    }
}
