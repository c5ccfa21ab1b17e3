package skycube.app.ship;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * One open file of a log, which stays readable when it is renamed or deleted. Its size and head are as last looked at.
 */
final class LogFile implements Closeable {
    /** Several lines, with their times, so that two files hardly ever share them unless one is a copy. */
    static final int HEAD_BYTES = 1_024;

    private static final int LAST_LINE_BYTES = 64 << 10;

    private final long inode;
    private final FileChannel channel;
    private byte[] head = new byte[0];
    private long size;

    private LogFile(long inode, FileChannel channel) {
        this.inode = inode;
        this.channel = channel;
    }

    static long inodeOf(Path path) throws IOException {
        return (Long) Files.getAttribute(path, "unix:ino");
    }

    /** @throws NoSuchFileException if the name no longer leads to that inode */
    static LogFile open(Path path, long inode) throws IOException {
        var channel = FileChannel.open(path);
        try {
            if (inodeOf(path) != inode) {
                throw new NoSuchFileException(path.toString());
            }
            return new LogFile(inode, channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    long inode() {
        return inode;
    }

    long size() {
        return size;
    }

    byte[] head() {
        return head;
    }

    void look() throws IOException {
        head = read(0, HEAD_BYTES);
        size = channel.size();
    }

    /** Whether one of the two heads is the start of the other. An empty file is like no other. */
    boolean beginsLike(byte[] otherHead) {
        int common = Math.min(head.length, otherHead.length);
        return common > 0 && Arrays.equals(head, 0, common, otherHead, 0, common);
    }

    /** Where its last whole line ends. */
    long endOfLines() throws IOException {
        long from = Math.max(0, size - LAST_LINE_BYTES);
        return from + endOfLines(read(from, (int) (size - from)));
    }

    /**
     * Whole lines from there on, which a power cut can no longer take back; none if the file was truncated since the
     * look.
     *
     * @param mayCut whether a line that is longer than the limit is cut there, so that it cannot block the rest forever
     */
    byte[] linesAt(long offset, int limit, boolean mayCut) throws IOException {
        byte[] bytes = read(offset, Math.clamp(size - offset, 0, limit));
        int end = endOfLines(bytes);
        if (end == 0 && mayCut && bytes.length == limit) {
            end = limit;
        }
        if (end == 0 || head.length == 0 || !Arrays.equals(head, read(0, head.length))) {
            return new byte[0];
        }
        channel.force(false);
        return Arrays.copyOf(bytes, end);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static int endOfLines(byte[] bytes) {
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] != '\n') {
            end--;
        }
        return end;
    }

    private byte[] read(long offset, int limit) throws IOException {
        var buffer = ByteBuffer.allocate(limit);
        int count = 0;
        while (count >= 0 && buffer.hasRemaining()) {
            count = channel.read(buffer, offset + buffer.position());
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }
}
