package skycube.lab.traffic;

import java.util.List;
import java.util.random.RandomGenerator;

/** Writes one of the lab's queries as another person might. It then gives the same values, perhaps under other names. */
final class SqlRespeller {
    /** A pattern, and what may stand in its place. */
    private record Habit(String usual, List<String> others) {
        Habit(String usual, String... others) {
            this(usual, List.of(others));
        }
    }

    private static final String NAME = "('[^']*')";

    private static final List<Habit> HABITS = List.of(
            new Habit(
                    "WHERE (\\w+) = " + NAME,
                    "WHERE $2 = $1",
                    "WHERE $1 IN ($2)",
                    "WHERE ($1 = $2)",
                    "WHERE NOT $1 <> $2"),
            new Habit("WHERE domain IN \\(%1$s, %1$s\\)".formatted(NAME), "WHERE domain = $2 OR domain = $1"),
            new Habit("IN \\(%s, ([^)]*)\\)".formatted(NAME), "IN ($2, $1)"),
            new Habit(
                    "status >= 500", "status > 499", "500 <= status", "status BETWEEN 500 AND 599", "status_class = 5"),
            new Habit("count\\(\\*\\)", "COUNT(*)", "Count( * )"),
            new Habit("(AS|ORDER BY) requests\\b", "$1 hits", "$1 n", "$1 request_count"),
            new Habit("(AS|ORDER BY) total\\b", "$1 traffic", "$1 bytes_sent"),
            new Habit(" FROM requests", "\n  from requests"),
            new Habit(" GROUP BY ", "\n  group by "));

    private SqlRespeller() {}

    static String respell(String sql, RandomGenerator random) {
        String spelled = sql;
        for (Habit habit : HABITS) {
            int choice = random.nextInt(habit.others().size() + 1);
            if (choice < habit.others().size()) {
                spelled = spelled.replaceAll(habit.usual(), habit.others().get(choice));
            }
        }
        return spelled;
    }
}
