package skycube.app.ship;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.NativeLibraryFolder;
import skycube.app.Subcommand;
import skycube.formats.StockFormats;
import skycube.kafka.KafkaSource;
import skycube.kafka.SourceOptions;

@Command(
        name = "consume",
        sortOptions = false,
        description = "Read a Kafka topic, and send each record to a site exactly once.")
public final class ConsumeCommand implements Subcommand, Callable<Integer> {
    @Parameters(paramLabel = "TOPIC", description = "Each of its records is one line of a log.")
    private String topic = "";

    @Option(
            names = "--brokers",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "Some of Kafka's brokers.")
    private String brokers = "";

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Properties for Kafka's clients, such as those of TLS and SASL.")
    private @Nullable Path kafkaConfig;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "The consumer group, whose members share the partitions. Default: skycube-TOPIC.")
    private @Nullable String group;

    @Option(
            names = "--start",
            paramLabel = "WHERE",
            description = "Where a new group starts: end or beginning. It is needed if the topic has records.")
    private SourceOptions.@Nullable Start start;

    @Option(
            names = "--rejected-topic",
            paramLabel = "TOPIC",
            description = "Where records that do not count are kept. Default: TOPIC.rejected.")
    private @Nullable String rejectedTopic;

    @Mixin
    private SiteOptions site = new SiteOptions();

    @Mixin
    private FormatOptions format = new FormatOptions();

    @Option(names = "--once", description = "Stop when all that the topic has now is saved, and end the leases.")
    private boolean once;

    @Override
    public Integer call() throws InterruptedException {
        if (!site.isComplete()) {
            throw new CommandFailure("give --to and --token-file");
        }
        try {
            return SourceRunner.exitCodeOf(this::consume);
        } catch (KafkaException e) {
            throw new CommandFailure(
                    CommandFailure.BROKEN,
                    "Kafka: " + e.getMessage() + (e.getCause() == null ? "" : " (" + e.getCause() + ")"));
        }
    }

    private List<String> consume() throws IOException, InterruptedException {
        NativeLibraryFolder.choose();
        var senders = site.senders(site.token(!once));
        var source = new KafkaSource(new SourceOptions(
                topic,
                requireNonNullElse(group, "skycube-" + topic),
                requireNonNullElse(rejectedTopic, topic + ".rejected"),
                clientSettings(),
                Optional.ofNullable(start),
                format.lineFormat(),
                format.lineFormat(StockFormats.LAST_RELEASE),
                () -> senders.apply(site.nodes())));
        return SourceRunner.untilStopped(
                () -> {
                    try (source) { // Closing leaves the group, which hands the partitions on at once.
                        return source.run(once);
                    }
                },
                source::stop);
    }

    private Map<String, String> clientSettings() {
        var properties = new Properties();
        try {
            properties.load(new StringReader(
                    kafkaConfig == null ? "" : Files.readString(kafkaConfig).replace("\uFEFF", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandFailure("--kafka-config: cannot read " + kafkaConfig + " as properties in UTF-8: " + e);
        }
        var settings = new HashMap<String, String>();
        properties.forEach((name, value) -> settings.put(name.toString(), value.toString()));
        settings.put("bootstrap.servers", brokers);
        return settings;
    }
}
