package skycube.app.http;

/**
 * A request may name the site that it is meant for. Another site would not recognise a batch that this one has saved, and
 * any other node would answer a question about other records.
 */
public final class SiteHeaderCheck {
    public static final String NAME = "Skycube-Site";

    private SiteHeaderCheck() {}

    /** @throws Problem if the request names another site */
    public static void requireSite(HttpCall call, String site) {
        if (call.header(NAME) instanceof String meant && !meant.equals(site)) {
            throw new Problem(
                            421,
                            NAME + ": this node belongs to " + site + ", and has done nothing. Ask a node of " + meant)
                    .with("site", site);
        }
    }

    /** @throws Problem if the request, which has come to a hub, names a site */
    public static void requireNone(HttpCall call) {
        if (call.header(NAME) instanceof String meant) {
            throw new Problem(421, NAME + ": this node is a hub, which answers for all sites. Ask a node of " + meant);
        }
    }
}
