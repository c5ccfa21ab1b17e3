package skycube.wire;

import java.util.OptionalLong;

/**
 * The settings of a {@link QueryDefinition} that need {@link Feature#QUERY_OPTIONS}.
 *
 * @param onDemand whether sites report it only at its windows' ends while nobody watches it
 * @param keepMillis how long its finals are kept, if not as long as the fleet's retention says
 */
public record QueryOptions(boolean onDemand, OptionalLong keepMillis) {
    public static final QueryOptions NONE = new QueryOptions(false, OptionalLong.empty());
}
