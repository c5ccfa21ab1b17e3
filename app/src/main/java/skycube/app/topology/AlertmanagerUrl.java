package skycube.app.topology;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;

/**
 * An entry of the topology's {@code alertmanagers}.
 *
 * @param base without the credentials, and without a slash at its end
 * @param credentials {@code USER:PASSWORD}, for basic authentication
 */
public record AlertmanagerUrl(URI base, Optional<String> credentials) {
    private static final String API = "/api/v2/alerts";

    /** No complaint repeats the text, which may hold a password. */
    public static AlertmanagerUrl parse(String text) {
        var complaint = new IllegalArgumentException(
                "expected an Alertmanager's base URL, such as \"http://alertmanager.example:9093\", with no \"?\" or \"#\"");
        try {
            var url = new URI(text);
            boolean isWeb = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
            if (!isWeb
                    || url.getHost() == null
                    || url.getPort() > 65_535
                    || url.getQuery() != null
                    || url.getFragment() != null) {
                throw complaint;
            }
            String path = url.getRawPath().replaceFirst("(" + API + ")?/*$", "");
            String port = url.getPort() < 0 ? "" : ":" + url.getPort();
            return new AlertmanagerUrl(
                    new URI(url.getScheme() + "://" + url.getHost() + port + path),
                    Optional.ofNullable(url.getUserInfo()));
        } catch (URISyntaxException _) {
            throw complaint;
        }
    }

    /** Where alerts are posted. */
    public URI alerts() {
        return URI.create(base + API);
    }

    public URI status() {
        return URI.create(base + "/api/v2/status");
    }

    /** It leaves out the credentials, so it is safe in logs and metrics. */
    @Override
    public String toString() {
        return base.toString();
    }
}
