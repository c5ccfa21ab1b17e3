package skycube.lab.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;

/** Reads one hub's final answer for a window, with one page in memory at a time. */
final class FinalRowsReader {
    static final int PAGE_ROWS = 100_000;

    private final NodeHttpClient hub;
    private final String path;
    private JsonNode page;
    private int taken;

    FinalRowsReader(NodeHttpClient hub, RegisteredQuery query, Span window) throws IOException, InterruptedException {
        this.hub = hub;
        path = query.path(window.start(), PAGE_ROWS);
        page = hub.read(path);
    }

    String hub() {
        return hub.name();
    }

    /** The page that was read last, which has the answer's heading. */
    JsonNode page() {
        return page;
    }

    /** Returns fewer rows only at the answer's end. */
    List<JsonNode> next(int count) throws IOException, InterruptedException {
        var rows = new ArrayList<JsonNode>();
        while (rows.size() < count) {
            if (taken < page.path("rows").size()) {
                rows.add(page.path("rows").get(taken++));
            } else if (page.hasNonNull("cursor")) {
                page = hub.read(path + "&cursor="
                        + URLEncoder.encode(page.path("cursor").asText(), UTF_8));
                taken = 0;
            } else {
                break;
            }
        }
        return rows;
    }
}
