package skycube.app.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.CommandFailure;
import skycube.app.http.Json;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.wire.ClusterLayout;

class TopologyTest {
    private static final String TEXT = """
            hubs:
              - {name: east, http: "10.0.0.1:7000", link: "10.0.0.1:7001", via: {west: "[::1]:9000"}}
              - {name: west, http: "west.example:7000", link: "west.example:7001"}
            retention: {records: 2h}
            schema:
              table: requests
              dimensions:
                - {name: domain, levels: [{name: parent_domain, after_first: "."}]}
                - {name: path, type: text, levels: [{name: section, before_second: /}]}
                - {name: status, type: integer, levels: [{name: status_class, divide_by: 100}]}
              measures: [bytes, latency_us]
            sites:
              - name: fra
                region: europe
                home: west
                lateness: 30s
                since: 2027-01-04T17:00:00Z
                until: 1899000000000
                nodes:
                  - {name: fra-1, http: "10.1.0.1:7010", log: "10.1.0.1:7011"}
                  - {name: fra-2, http: "10.1.0.2:7010", log: "10.1.0.2:7011"}
                  - {name: fra-3, http: "10.1.0.3:7010", log: "10.1.0.3:7011"}
            """;

    @TempDir
    Path folder;

    @Test
    void everyKeyIsReadAndTheRestHaveTheContractsDefaults() throws IOException {
        Topology topology = load(TEXT);

        var fra = new ClusterLayout.Site(
                new SiteLocation("fra", "europe"), "west", 1_799_082_000_000L, 1_899_000_000_000L, 30_000);
        assertThat(topology.layout()).isEqualTo(new ClusterLayout(Schema.CDN, List.of("east", "west"), List.of(fra)));
        assertThat(topology.secrets()).isEqualTo(folder.resolve("secrets"));
        assertThat(topology.url(topology.httpOf("fra-2"))).hasToString("https://10.1.0.2:7010");
        assertThat(topology.hub("east").via()).isEqualTo(Map.of("west", new Address("::1", 9000)));
        assertThat(topology.site("fra").latenessMillis()).isEqualTo(30_000);
        long day = 86_400_000;
        assertThat(topology.retention())
                .isEqualTo(new Topology.Retention(7_200_000, 7 * day, 400 * day, OptionalLong.empty()));
        assertThat(topology.retention().finalsMillis(false)).isEqualTo(62 * day);
        assertThat(topology.retention().finalsMillis(true)).isEqualTo(30 * day);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            home: west         | home: north        | sites[0].home: expected one of the hubs
            region: europe     | regoin: europe     | sites[0].regoin: unknown key
            region: europe     | region:            | sites[0].region: is missing
            10.1.0.2:7011      | 10.1.0.2           | sites[0].nodes[1].log: expected HOST:PORT
            10.1.0.2:7011      | 10.1.0.1:7011      | sites[0].nodes[1].log: 10.1.0.1:7011 is already used by sites[0].nodes[0].log
            name: fra-3        | name: east         | sites[0].nodes[2].name: east is already used by hubs[0].name
            name: fra-3        | name: ../x         | sites[0].nodes[2].name: a name is
            - {name: fra-3     | '# '               | sites[0].nodes: expected three nodes, found 2
            via: {west         | via: {north        | hubs[0].via.north: unknown key
            records: 2h        | records: 2 hours   | retention.records: expected a duration
            until: 1899        | until: 1699        | sites[0].until: must be later
            1899000000000      | 1899000000         | sites[0].until: expected milliseconds since the epoch, but 1899000000 looks like seconds
            name: section      | name: site         | schema.dimensions[1].levels[0].name: "site" is reserved
            divide_by: 100     | divide_by: 0       | schema.dimensions[2].levels[0].divide_by: expected
            lateness: 30s      | home: east         | line 16
            """)
    void aMistakeIsNamedByItsKey(String right, String wrong, String message) {
        assertThatThrownBy(() -> load(TEXT.replace(right, wrong)))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"no", "ON", "true", "1.10", "010", "0x1F", "1e3", "1_000", "12:30", ".inf"})
    void aValueMeansWhatWasTyped(String region) throws IOException {
        assertThat(regionOf(load(TEXT.replace("europe", region)))).isEqualTo(region);
    }

    @Test
    void anAliasStandsForItsAnchorsValue() throws IOException {
        String text = TEXT.replace("name: west", "name: &second west").replace("europe", "*second");

        assertThat(regionOf(load(text))).isEqualTo("west");
    }

    @ParameterizedTest
    @ValueSource(strings = {"---\nhttps: false\n", "secrets: &self [*self]\n", "~: 1\n", "https: !custom 1\n"})
    void aSecondDocumentAndWhatNoSettingCanBeAreRefused(String addition) {
        assertThatThrownBy(() -> load(TEXT + addition)).isInstanceOf(CommandFailure.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void aFileAsWindowsSavesItMeansTheSame(String charset) throws IOException {
        Topology plain = load(TEXT);
        String saved = "\uFEFF" + TEXT.replace("\n", "\r\n");

        assertThat(Topology.load(Files.write(folder.resolve("saved.yaml"), saved.getBytes(charset))))
                .isEqualTo(plain);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "\t"})
    void jsonIsAcceptedHoweverItIsIndented(String indent) throws IOException {
        Topology plain = load(TEXT);
        var document =
                (ObjectNode) YamlFile.read(folder.resolve("topology.yaml")).value();
        var printer = new DefaultPrettyPrinter().withObjectIndenter(new DefaultIndenter(indent, "\n"));

        assertThat(load(Json.MAPPER.writer(printer).writeValueAsString(document.putNull("https"))))
                .isEqualTo(plain);
    }

    private static String regionOf(Topology topology) {
        return topology.site("fra").layout().place().region();
    }

    private Topology load(String text) throws IOException {
        return Topology.load(Files.writeString(folder.resolve("topology.yaml"), text));
    }
}
