package skycube.shipper;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZInputStream;
import org.tukaani.xz.XZOutputStream;
import skycube.cube.FileOperations;
import skycube.shipper.files.Compression;

/** What an operator does with a shell. */
final class FileTools {
    private FileTools() {}

    static String extension(Compression format) {
        return switch (format) {
            case GZIP -> ".gz";
            case ZSTD -> ".zst";
            case XZ -> ".xz";
            case BZIP2 -> ".bz2";
        };
    }

    static byte[] compress(byte[] text, Compression format) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (OutputStream out = switch (format) {
            case GZIP -> new GZIPOutputStream(bytes);
            case ZSTD -> new ZstdOutputStream(bytes);
            case XZ -> new XZOutputStream(bytes, new LZMA2Options(0));
            case BZIP2 -> new BZip2CompressorOutputStream(bytes, 1);
        }) {
            out.write(text);
        }
        return bytes.toByteArray();
    }

    /** Replaces the file with a compressed one, and returns that. */
    static Path compress(Path file, Compression format) throws IOException {
        Path compressed = Files.write(Path.of(file + extension(format)), compress(Files.readAllBytes(file), format));
        Files.delete(file);
        return compressed;
    }

    static void copyFolder(Path from, Path to) throws IOException {
        Files.createDirectory(to);
        for (Path file : FileOperations.list(from)) {
            if (Files.isDirectory(file)) {
                copyFolder(file, to.resolve(file.getFileName()));
            } else {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        }
    }

    static void deleteFolder(Path folder) throws IOException {
        for (Path file : FileOperations.list(folder)) {
            if (Files.isDirectory(file)) {
                deleteFolder(file);
            } else {
                Files.delete(file);
            }
        }
        Files.delete(folder);
    }

    /** Gives every file in the folder another inode, as moving to another disk does. */
    static void replaceWithCopy(Path folder) throws IOException {
        Path copy = Path.of(folder + ".copy");
        copyFolder(folder, copy);
        deleteFolder(folder);
        Files.move(copy, folder);
    }

    static InputStream decompress(InputStream in, Compression format) throws IOException {
        return switch (format) {
            case GZIP -> new GZIPInputStream(in);
            case ZSTD -> new ZstdInputStream(in);
            case XZ -> new XZInputStream(in);
            case BZIP2 -> new BZip2CompressorInputStream(in, true);
        };
    }
}
