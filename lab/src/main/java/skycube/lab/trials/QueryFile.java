package skycube.lab.trials;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.app.CommandFailure;
import skycube.lab.traffic.Query;

/** Reads a trial's queries from lines of the form {@code NAME WINDOW[/SLIDE][@REFRESH] [bounded] SQL}, with the times in seconds. */
final class QueryFile {
    private static final Pattern LINE =
            Pattern.compile("(\\S+) +(\\d{1,5})(?:/(\\d{1,5}))?(?:@(\\d{1,2}))? +(bounded +)?(.+)");

    private QueryFile() {}

    static List<Query> read(Path file) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .map(QueryFile::parse)
                    .toList();
        } catch (IOException e) {
            throw new CommandFailure(
                    "there is no set of queries named " + file + ", and no such file can be read; see --help");
        }
    }

    private static Query parse(String line) {
        Matcher parts = LINE.matcher(line);
        if (!parts.matches()) {
            throw new CommandFailure("expected NAME WINDOW[/SLIDE][@REFRESH] [bounded] SQL, found " + line);
        }
        int window = Integer.parseInt(parts.group(2));
        int slide = parts.group(3) == null ? window : Integer.parseInt(parts.group(3));
        Query query = new Query(parts.group(1), parts.group(6), window).withWindow(window, slide);
        query = parts.group(4) == null ? query : query.withRefresh(Integer.parseInt(parts.group(4)));
        return parts.group(5) == null ? query : query.bounded();
    }
}
