package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * The format in which each line is a record already. A line that surely is none is not sent, since it may hold
 * anything.
 */
final class JsonFormat implements LineFormat {
    static final JsonFormat INSTANCE = new JsonFormat();

    @Override
    public ParsedLine parseText(byte[] text) {
        String line = new String(text, ISO_8859_1).stripLeading();
        if (line.startsWith("#")) {
            return new ParsedLine.NoRequest();
        }
        if (!line.startsWith("{")) {
            return ParsedLine.Misfit.ofLayout("the line is not a JSON object, as --format json needs");
        }
        return TimeMember.NAMES.stream().anyMatch(name -> line.contains('"' + name + '"'))
                ? new ParsedLine.Request(text)
                : ParsedLine.Misfit.ofLayout(
                        "the line has no \"ts\". If nginx wrote it, give its layout as --log-format");
    }

    @Override
    public String description() {
        return "json";
    }
}
