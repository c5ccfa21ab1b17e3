package skycube.wire;

import java.util.OptionalLong;

/**
 * The settings of a {@link QueryDefinition} that need {@link Feature#QUERY_OPTIONS}.
 *
 * @param onDemand whether sites report it only at its windows' ends while nobody watches it
 * @param keepMillis how long its finals are kept, if not as long as the fleet's retention says
 * @param followsLookups whether a new version of a lookup that it reads replaces it
 * @param isShared whether a token with a condition may read its own rows of it
 */
public record QueryOptions(boolean onDemand, OptionalLong keepMillis, boolean followsLookups, boolean isShared) {
    public static final QueryOptions NONE = new QueryOptions(false, OptionalLong.empty());

    public QueryOptions(boolean onDemand, OptionalLong keepMillis) {
        this(onDemand, keepMillis, false, false);
    }
}
