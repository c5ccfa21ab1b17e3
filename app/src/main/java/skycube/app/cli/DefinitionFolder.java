package skycube.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import skycube.app.CommandFailure;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.YamlFile;

/** Reads a folder in which each file {@code NAME.yaml} defines one query, or one board. */
final class DefinitionFolder {
    static final String SUFFIX = ".yaml";

    private DefinitionFolder() {}

    /**
     * Any failure names its file.
     *
     * @param kind what a file defines, in a word
     * @param check gives a file's definition, or throws a {@link CommandFailure} or an {@link IllegalArgumentException}
     */
    static <T> SortedMap<String, T> read(Path folder, String kind, Function<ConfigValueReader, T> check) {
        String[] misnamed = folder.toFile().list((_, file) -> file.matches("(?i).*\\.ya?ml") && !file.endsWith(SUFFIX));
        if (misnamed != null && misnamed.length > 0) {
            throw new CommandFailure("%s would be passed over, and its %s pruned; end its name with %s"
                    .formatted(misnamed[0], kind, SUFFIX));
        }
        String[] files =
                Objects.requireNonNullElse(folder.toFile().list((_, file) -> file.endsWith(SUFFIX)), new String[0]);
        if (files.length == 0) {
            throw new CommandFailure(folder + " holds no " + SUFFIX + " files");
        }
        var definitions = new TreeMap<String, T>();
        for (String file : files) {
            try {
                definitions.put(
                        ConfigValueReader.checkName(file.substring(0, file.length() - SUFFIX.length())),
                        check.apply(YamlFile.read(folder.resolve(file))));
            } catch (IOException | IllegalArgumentException e) {
                throw new CommandFailure(file + ": " + e.getMessage());
            } catch (CommandFailure e) {
                throw new CommandFailure(e.exitCode(), file + ": " + e.getMessage());
            }
        }
        return definitions;
    }
}
