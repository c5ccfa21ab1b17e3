package skycube.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.cube.FileOperations;
import skycube.shipper.files.Compression;

/** A folder of logs, with the servers that write them and the tools that rotate them, one system call at a time. */
final class RandomLogs {
    static final List<String> NAMES = List.of("access.log", "api.log");

    /** What may happen between any two steps. */
    interface Meanwhile {
        void run() throws IOException;
    }

    /** Every record that was written. */
    final Set<String> written = new HashSet<>();
    /** Those that {@code copytruncate} destroyed, which are saved only if the shipper happened to look in time. */
    final Set<String> destroyed = new HashSet<>();

    Path folder;

    private final RandomGenerator random;
    private final Meanwhile meanwhile;
    private final String header;
    private final List<Path> shelved = new ArrayList<>();
    private final Path shelf;
    private int serial;

    RandomLogs(Path home, RandomGenerator random, Meanwhile meanwhile) throws IOException {
        this.folder = Files.createDirectory(home.resolve("logs"));
        this.shelf = Files.createDirectory(home.resolve("shelf"));
        this.random = random;
        this.meanwhile = meanwhile;
        this.header = pick(List.of("", "", "\n", "#Version: 1.0\n", ("#" + "=".repeat(99) + "\n").repeat(40)));
        for (String name : NAMES) {
            append(folder.resolve(name), header + records(1));
        }
    }

    void write() throws IOException {
        writeInTwoParts(folder.resolve(pick(NAMES)), someRecords().getBytes(UTF_8));
    }

    /** The server writes on to the renamed file for a while, as nginx does until it is signalled. */
    void rotateByRenaming() throws IOException {
        String name = pick(NAMES);
        Path rotated = freeNameFor(name);
        Files.move(folder.resolve(name), rotated);
        meanwhile.run();
        append(folder.resolve(name), header);
        meanwhile.run();
        append(rotated, someRecords());
    }

    void rotateByCopying() throws IOException {
        String name = pick(NAMES);
        Path log = folder.resolve(name);
        writeInTwoParts(freeNameFor(name), Files.readAllBytes(log));
        String late = random.nextBoolean() ? someRecords() : "";
        destroyed.addAll(late.lines().toList());
        append(log, late);
        meanwhile.run();
        Files.write(log, new byte[0]);
        meanwhile.run();
        append(log, header);
    }

    /** Leaves a copy, of the log or of a rotated file, that never grows. */
    void copy() throws IOException {
        Path file = pick(FileOperations.list(folder));
        String name = NAMES.stream()
                .filter(file.getFileName().toString()::startsWith)
                .findFirst()
                .orElseThrow();
        Path copy = folder.resolve(name + "-" + ++serial);
        if (random.nextBoolean() || !rotatedFiles().contains(file)) {
            writeInTwoParts(copy, Files.readAllBytes(file));
        } else {
            Files.createLink(copy, file);
        }
    }

    void compressOrUncompress() throws IOException {
        if (rotatedFiles().isEmpty()) {
            return;
        }
        Path file = pick(rotatedFiles());
        boolean isCompressed = Compression.of(Files.readAllBytes(file)).isPresent();
        Compression format = pick(List.of(Compression.values()));
        String plain = file.toString().replaceFirst("\\.(gz|zst|xz|bz2)$", "");
        Path other = Path.of(isCompressed ? plain : plain + FileTools.extension(format));
        if (Files.notExists(other)) {
            writeInTwoParts(other, isCompressed ? textOf(file) : FileTools.compress(textOf(file), format));
            meanwhile.run();
            Files.delete(file);
        }
    }

    /** Moves a rotated file out of sight, if all its records are saved, or else brings one back. */
    void shelveOrBringBack(Collection<String> saved) throws IOException {
        if (random.nextBoolean() && !shelved.isEmpty()) {
            Path file = shelved.remove(random.nextInt(shelved.size()));
            writeInTwoParts(folder.resolve(pick(NAMES) + "-" + ++serial), Files.readAllBytes(file));
        } else if (!rotatedFiles().isEmpty()) {
            Path file = pick(rotatedFiles());
            var records = new String(textOf(file), UTF_8).lines().filter(written::contains);
            if (records.allMatch(new HashSet<>(saved)::contains)) {
                shelved.add(Files.copy(file, shelf.resolve("file-" + ++serial)));
                Files.delete(file); // The next file that is made may get its inode.
            }
        }
    }

    private List<Path> rotatedFiles() throws IOException {
        return FileOperations.list(folder).stream()
                .filter(file -> !NAMES.contains(file.getFileName().toString()))
                .toList();
    }

    /** Gives a name with a date, or moves the numbered files up by one. */
    private Path freeNameFor(String name) throws IOException {
        if (random.nextBoolean()) {
            return folder.resolve(name + "-" + ++serial);
        }
        for (int number = 60; number >= 1; number--) {
            for (String extension : List.of("", ".gz", ".zst", ".xz", ".bz2")) {
                Path file = folder.resolve(name + "." + number + extension);
                if (Files.exists(file)) {
                    Files.move(file, folder.resolve(name + "." + (number + 1) + extension));
                }
            }
        }
        meanwhile.run();
        return folder.resolve(name + ".1");
    }

    private void writeInTwoParts(Path file, byte[] bytes) throws IOException {
        int first = random.nextInt(bytes.length + 1);
        Files.write(file, Arrays.copyOf(bytes, first), CREATE, APPEND);
        meanwhile.run();
        Files.write(file, Arrays.copyOfRange(bytes, first, bytes.length), APPEND);
    }

    private static byte[] textOf(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        var format = Compression.of(bytes);
        if (format.isEmpty()) {
            return bytes;
        }
        try (var text = FileTools.decompress(Files.newInputStream(file), format.get())) {
            return text.readAllBytes();
        }
    }

    private static void append(Path file, String text) throws IOException {
        Files.writeString(file, text, CREATE, APPEND);
    }

    private String someRecords() {
        return records(random.nextInt(1 << random.nextInt(8)));
    }

    /** They differ only near their ends, and many have the same length. */
    private String records(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ ->
                        "{\"pad\":\"%s\",\"ts\":%06d}".formatted("x".repeat(pick(List.of(9, 9, 300))), written.size()))
                .map(this::noted)
                .collect(Collectors.joining());
    }

    private String noted(String record) {
        written.add(record);
        return record + "\n";
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
