package skycube.app.ship;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skycube.app.security.Tls;
import skycube.app.security.TokenFile;
import skycube.shipper.delivery.IngestToken;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.delivery.SiteClient;
import skycube.site.ingest.BinaryBodyMaker;

/** The options that say which site to send to. */
final class SiteOptions {
    @Option(names = "--to", split = ",", paramLabel = "URL", description = "The nodes of one site.")
    private List<URI> nodes = new ArrayList<>();

    @Option(names = "--token-file", paramLabel = "FILE", description = "The cluster's ingest.token.")
    private @Nullable Path tokenFile;

    @Option(names = "--ca", paramLabel = "FILE", description = "The cluster's ca.pem, for HTTPS.")
    private @Nullable Path authority;

    /** In a new order at each call, so that senders spread over them. */
    List<URI> nodes() {
        var shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled);
        return shuffled;
    }

    boolean isComplete() {
        return !nodes.isEmpty() && tokenFile != null;
    }

    /** @param waitsForAnother see {@link IngestToken} */
    IngestToken token(boolean waitsForAnother) {
        return new IngestToken(() -> TokenFile.tokenIn(requireNonNull(tokenFile)), waitsForAnother);
    }

    /** Gives a function that makes a sender to some nodes. All its senders share their connections. */
    Function<List<URI>, RetryingSender> senders(IngestToken token) {
        HttpClient http = SiteClient.httpClient(authority == null ? null : Tls.forClients(authority));
        return some -> new RetryingSender(
                SiteClient.connect(http, some, token, schema -> new BinaryBodyMaker(schema)::convert), Thread::sleep);
    }
}
