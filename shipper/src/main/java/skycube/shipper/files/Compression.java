package skycube.shipper.files;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/** The formats in which rotated logs are kept. A file's first bytes tell its format, whatever its name is. */
public enum Compression {
    GZIP("1f8b"),
    /** pzstd begins with a frame that is to be skipped. */
    ZSTD("28b52ffd|5.2a4d18"),
    XZ("fd377a585a00"),
    BZIP2("425a68");

    public static final int MAGIC_BYTES = 6;

    private final Pattern magicInHex;

    Compression(String magicInHex) {
        this.magicInHex = Pattern.compile(magicInHex);
    }

    public static Optional<Compression> of(byte[] head) {
        String hex = HexFormat.of().formatHex(head, 0, Math.min(head.length, MAGIC_BYTES));
        return Arrays.stream(values())
                .filter(format -> format.magicInHex.matcher(hex).lookingAt())
                .findFirst();
    }

    /** The heap of one decompressor and its last read. {@code xz -9} has a dictionary of 64 MiB. */
    long memoryBytes() {
        return switch (this) {
            case GZIP, ZSTD, BZIP2 -> 8 << 20;
            case XZ -> 68 << 20;
        };
    }

    /** How much text to pass over at a time. New lines wait meanwhile, so the slow formats get less. */
    public int stepBytes() {
        return switch (this) {
            case GZIP, ZSTD -> 32 << 20;
            case XZ, BZIP2 -> 4 << 20;
        };
    }
}
