package skycube.app.hub;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import skycube.app.http.Call;
import skycube.app.http.Problem;
import skycube.app.http.Routes;
import skycube.app.topology.Setting;

/** Passes the console's buttons on to the demo that started this hub. A hub started otherwise has no such routes. */
record DemoButtons(HttpClient client, URI demo) {
    static final String PROPERTY = "skycube.demo";

    static void addTo(Routes routes) {
        String demo = System.getProperty(PROPERTY);
        if (demo != null) {
            var buttons = new DemoButtons(
                    HttpClient.newBuilder()
                            .proxy(HttpClient.Builder.NO_PROXY)
                            .version(HttpClient.Version.HTTP_1_1)
                            .build(),
                    URI.create(demo));
            routes.add("GET", "/v1/demo", Routes.Access.OPERATOR, call -> buttons.forward(call, "GET", "/v1/demo"));
            routes.add(
                    "POST",
                    "/v1/demo/{site}/{action}",
                    Routes.Access.OPERATOR,
                    call -> buttons.forward(
                            call,
                            "POST",
                            Problem.ifInvalid(() -> "/v1/demo/" + Setting.checkName(call.segment("site")) + "/"
                                    + Setting.checkName(call.segment("action")))));
        }
    }

    private void forward(Call call, String method, String path) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(demo.resolve(path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Authorization", requireNonNull(call.header("Authorization")))
                .timeout(Duration.ofSeconds(10));
        HttpResponse<byte[]> reply;
        try {
            reply = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException e) {
            throw new Problem(503, "the demo does not answer: " + e);
        }
        call.reply(
                reply.statusCode(),
                reply.headers().firstValue("Content-Type").orElse("application/json"),
                reply.body());
    }
}
