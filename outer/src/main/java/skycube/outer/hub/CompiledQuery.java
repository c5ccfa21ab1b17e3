package skycube.outer.hub;

import java.util.List;
import skycube.cube.Schema;
import skycube.outer.cut.Cut;
import skycube.sql.Plan;
import skycube.wire.Definition;

/** A standing query's cut, and the plans of its parts. It is made from the definition alone, without a child. */
public record CompiledQuery(Definition definition, Cut cut, List<Plan> plans) {
    public static CompiledQuery of(Schema schema, Definition query) {
        List<Plan> plans = query.parts().stream()
                .map(part -> Plan.compileStored(schema, part.sql()))
                .toList();
        return new CompiledQuery(
                query, query.cut().map(StoredCuts::load).orElseGet(() -> Cut.of(plans.getFirst())), plans);
    }

    /** Whether more records can make a row vanish, by raising a count or a sum over a limit. */
    public boolean hasUpperLimit() {
        return cut.hasOuter()
                ? cut.membership().hasUpperLimit()
                : plans.getFirst().hasUpperLimit();
    }
}
