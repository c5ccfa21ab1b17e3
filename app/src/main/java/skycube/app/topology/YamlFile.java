package skycube.app.topology;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.snakeyaml.engine.v2.api.ConstructNode;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/**
 * Reads or writes a file that holds one YAML 1.2 document, with its aliases resolved. Every value but null stays the text that
 * was typed, so {@code 010} and {@code 1.10} are not taken for numbers. A {@link ConfigValueReader} later decides what
 * each means.
 */
public final class YamlFile {
    /** Each of a thousand sites may use several. */
    private static final int MAX_ALIASES = 10_000;

    private static final ConstructNode AS_TYPED = node -> ((ScalarNode) node).getValue();

    private static final LoadSettings SETTINGS = LoadSettings.builder()
            .setLabel("the file")
            .setSchema(new CoreSchema())
            .setTagConstructors(Map.of(Tag.BOOL, AS_TYPED, Tag.INT, AS_TYPED, Tag.FLOAT, AS_TYPED))
            .setAllowDuplicateKeys(false)
            .setMaxAliasesForCollections(MAX_ALIASES)
            .build();

    private static final ObjectMapper JSON = new ObjectMapper();

    private YamlFile() {}

    /** Characters that a terminal would act on are escaped. */
    public static String textOf(JsonNode document) {
        DumpSettings settings = DumpSettings.builder()
                .setSchema(new CoreSchema())
                .setDefaultFlowStyle(FlowStyle.BLOCK)
                .setSplitLines(false)
                .build();
        return new Dump(settings).dumpToString(new ObjectMapper().convertValue(document, Object.class));
    }

    /** @throws IllegalArgumentException with the line, if the file is malformed, repeats a key or has a second document */
    public static ConfigValueReader read(Path file) throws IOException {
        try (InputStream text = Files.newInputStream(file)) {
            Object document = new Load(SETTINGS).loadFromInputStream(text);
            // Writing JSON limits the depth, which an alias within its own anchor would make endless.
            return ConfigValueReader.root(JSON.readTree(JSON.writeValueAsBytes(document)));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("a key is null, or an alias stands within its own anchor", e);
        } catch (YamlEngineException e) {
            throw new IllegalArgumentException(String.valueOf(e.getMessage()).strip(), e);
        }
    }
}
