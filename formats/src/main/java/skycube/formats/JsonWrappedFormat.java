package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Each line is a JSON object that has the server's own line in one member, as log agents and Docker wrap it. */
final class JsonWrappedFormat implements LineFormat {
    private final String member;
    private final LineLayout object;
    private final LineFormat content;

    JsonWrappedFormat(String member, LineFormat content) {
        this.member = member;
        this.object = new JsonLayout(Set.of(member));
        this.content = content;
    }

    @Override
    public ParsedLine parseText(byte[] text) {
        return object.split(
                text,
                fields -> fields.get(member) instanceof String line
                        ? content.parse(line.getBytes(UTF_8))
                        : ParsedLine.Misfit.ofLayout("the line lacks the member " + member + " of its envelope"));
    }

    @Override
    public Set<String> fields() {
        return Set.of(member);
    }

    @Override
    public List<String> headers() {
        return content.headers().stream()
                .map(header -> Json.object().put(member, header).toString())
                .toList();
    }

    @Override
    public boolean hasUsersLayout() {
        return content.hasUsersLayout();
    }

    @Override
    public boolean contradictsOwnNames() {
        return content.contradictsOwnNames();
    }

    @Override
    public LineFormat fresh() {
        return new JsonWrappedFormat(member, content.fresh());
    }

    @Override
    public LineFormat withDefaults(byte[] object) {
        return new JsonWrappedFormat(member, content.withDefaults(object));
    }

    @Override
    public Duration delay() {
        return content.delay();
    }

    @Override
    public String description() {
        return content.description();
    }
}
