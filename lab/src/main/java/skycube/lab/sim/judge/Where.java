package skycube.lab.sim.judge;

import java.util.function.Predicate;
import skycube.cube.Place;

/** A condition on records, as SQL and as Java. */
public record Where(String sql, Predicate<Place> covers, Predicate<Hit> test) {
    public static final Where ALL = records("", _ -> true);

    public static Where records(String sql, Predicate<Hit> test) {
        return new Where(sql, _ -> true, test);
    }

    public static Where places(String sql, Predicate<Place> covers) {
        return new Where(sql, covers, hit -> covers.test(hit.place()));
    }
}
