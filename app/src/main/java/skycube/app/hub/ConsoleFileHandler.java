package skycube.app.hub;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.app.http.Routes;

/**
 * The console's files, from the jars. They hold nothing of the cluster's, so they need no token; what they ask for
 * does.
 */
final class ConsoleFileHandler {

    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "js", "text/javascript", "css", "text/css", "yaml", "application/yaml");
    /**
     * Rows hold text from strangers. Should any of it ever be taken for markup, it can neither run nor call out.
     * Loopback is for the demo's buttons.
     */
    private static final String POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self' http://127.0.0.1:*; img-src data:;"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    /** Where the chart library's jar has its files. The version is that in pom.xml. */
    private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private static final Map<String, String> LIBRARY_FILES =
            Map.of("/console/uPlot.js", UPLOT + "uPlot.esm.js", "/console/uPlot.css", UPLOT + "uPlot.min.css");

    private ConsoleFileHandler() {}

    static void addTo(Routes routes) {
        routes.add("GET", "/", Routes.Access.PUBLIC, ConsoleFileHandler::redirect)
                .add("GET", "/console", Routes.Access.PUBLIC, ConsoleFileHandler::redirect)
                .add("GET", "/console/", Routes.Access.PUBLIC, call -> serve(call, "/console/", "index.html"))
                .add(
                        "GET",
                        "/console/{file}",
                        Routes.Access.PUBLIC,
                        call -> serve(call, "/console/", call.segment("file")))
                .add("GET", "/openapi.yaml", Routes.Access.PUBLIC, call -> serve(call, "/", "openapi.yaml"));
    }

    private static void redirect(HttpCall call) throws IOException {
        call.replyHeader("Location", "/console/").reply(302, "text/plain", new byte[0]);
    }

    private static void serve(HttpCall call, String folder, String file) throws IOException {
        String type =
                file.matches("\\w{1,60}\\.\\w{1,9}") ? TYPES.get(file.substring(file.lastIndexOf('.') + 1)) : null;
        String resource = LIBRARY_FILES.getOrDefault(folder + file, folder + file);
        try (InputStream content = type == null ? null : ConsoleFileHandler.class.getResourceAsStream(resource)) {
            if (content == null) {
                throw new Problem(404, "the console has no such file");
            }
            call.replyHeader("Content-Security-Policy", POLICY)
                    .replyHeader("X-Content-Type-Options", "nosniff")
                    .replyHeader("Cache-Control", "no-cache")
                    .reply(200, type + "; charset=utf-8", content.readAllBytes());
        }
    }
}
