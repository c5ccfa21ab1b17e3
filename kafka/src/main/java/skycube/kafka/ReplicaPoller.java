package skycube.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Asks a chosen broker which leader epochs it knows. It uses Kafka's network client, since the public ones choose the broker
 * themselves. No call blocks. For one thread.
 */
final class ReplicaPoller implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 5_000;

    private final MetadataRequest.Builder request;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;

    ReplicaPoller(SourceOptions options) {
        request = new MetadataRequest.Builder(List.of(options.topic()), false);
        var config = new AdminClientConfig(options.settings(Map.of(), Map.of()));
        client = ClientUtils.createNetworkClient(
                config,
                config.getList("bootstrap.servers"),
                options.group(),
                metrics,
                "replicas",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                TIMEOUT_MILLIS,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** A broker that is not connected yet, or still owes an answer, is not asked. */
    void ask(Node broker, Consumer<Map<TopicPartition, Integer>> onEpochs) {
        long now = System.currentTimeMillis();
        if (client.ready(broker, now)) {
            client.send(
                    client.newClientRequest(broker.idString(), request, now, true, TIMEOUT_MILLIS, reply -> {
                        if (reply.responseBody() instanceof MetadataResponse metadata) {
                            onEpochs.accept(epochsIn(metadata));
                        }
                    }),
                    now);
        }
    }

    /** Does what the connections allow, and passes on the answers that have come. */
    void poll() {
        var _ = client.poll(0, System.currentTimeMillis());
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private static Map<TopicPartition, Integer> epochsIn(MetadataResponse metadata) {
        var epochs = new HashMap<TopicPartition, Integer>();
        metadata.topicMetadata().stream()
                .flatMap(topic -> topic.partitionMetadata().stream())
                .forEach(partition ->
                        partition.leaderEpoch.ifPresent(epoch -> epochs.put(partition.topicPartition, epoch)));
        return epochs;
    }
}
