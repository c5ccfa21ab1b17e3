package skycube.hub.model;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/** Compares the names of queries as SQL does. */
public final class QueryNames {
    private QueryNames() {}

    /** The keys that equal that name if capitals are ignored. It follows the prefixes that some key has, and so reads few of the keys. */
    public static List<String> spellingsOf(String name, SortedMap<String, ?> queries) {
        List<String> prefixes = List.of("");
        for (char letter : name.toCharArray()) {
            prefixes = prefixes.stream()
                    .flatMap(prefix -> Stream.of(Character.toUpperCase(letter), Character.toLowerCase(letter))
                            .distinct()
                            .map(next -> prefix + next))
                    .filter(prefix -> queries.tailMap(prefix) instanceof SortedMap<String, ?> rest
                            && !rest.isEmpty()
                            && rest.firstKey().startsWith(prefix))
                    .toList();
        }
        return prefixes.stream().filter(queries::containsKey).toList();
    }
}
