package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import skycube.app.NodeSetup;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.RollUpDimensionFlags;
import skycube.app.topology.SchemaReader;
import skycube.cube.CoarseningRule;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;

/** {@code /v1/schema}: the fleet's schema in the form that a topology gives it, and additions to it. */
record SchemaHandlers(HubCaller hubCaller, NodeSetup node) {
    void get(HttpCall call) throws IOException {
        call.reply(200, json(hubCaller.ask((hub, _) -> hub.schema())));
    }

    void put(HttpCall call) throws IOException {
        ConfigValueReader body = call.json("table", "dimensions", "measures");
        Schema wanted = Problem.ifInvalid(() -> SchemaReader.read(body));
        RollUpDimensionFlags marks = Problem.ifInvalid(() -> SchemaReader.rollUpMarks(body));
        Set<String> toErase =
                call.parameter("erase") instanceof String names ? Set.copyOf(List.of(names.split(",", -1))) : Set.of();
        SiteHandlers.requireMade(hubCaller.await((hub, now) -> hub.growSchema(
                present -> SchemaGrowth.grown(
                        present, wanted, marks.chooseAdded(present, toErase, node.isFromFirstRelease())),
                now)));
        call.reply(200, json(hubCaller.hub().schema()));
    }

    private ObjectNode json(Schema schema) {
        ObjectNode reply = Json.object().put("table", schema.table());
        ArrayNode dimensions = reply.putArray("dimensions");
        ArrayNode measures = reply.putArray("measures");
        for (Column.Field field : schema.fields()) {
            if (!field.isMeasure()) {
                dimensions.add(dimension(field, schema));
            } else if (field.isOptional()) {
                measures.addObject().put("name", field.name()).put("optional", true);
            } else {
                measures.add(field.name());
            }
        }
        return reply;
    }

    private ObjectNode dimension(Column.Field field, Schema schema) {
        ObjectNode json = Json.object()
                .put("name", field.name())
                .put("type", field.type().name().toLowerCase(Locale.ROOT));
        if (field.isOptional()) {
            json.put("optional", true);
        }
        if (isRolledUp(field, schema)) {
            json.put("rollup", true);
        } else if (node.isFromFirstRelease() && !schema.isAdded(field)) {
            json.put("rollup", false); // Such a cluster keeps every dimension without a mark.
        }
        schema.levels().stream()
                .filter(level -> level.source().equals(field))
                .forEach(level -> json.withArrayProperty("levels").add(level(level)));
        return json;
    }

    /** A founding dimension has the mark too, by this hub's file. A user who marked only a new one would otherwise drop it from the roll-up. */
    private boolean isRolledUp(Column.Field dimension, Schema schema) {
        return schema.isAdded(dimension)
                ? schema.isAddedToRollUp(dimension)
                : node.topology().rollUpMarks().keeps(dimension, node.isFromFirstRelease());
    }

    private static ObjectNode level(Column.Level level) {
        ObjectNode json = Json.object().put("name", level.name());
        return switch (level.rule()) {
            case CoarseningRule.AfterFirst(char separator) -> json.put("after_first", String.valueOf(separator));
            case CoarseningRule.BeforeSecond(char separator) -> json.put("before_second", String.valueOf(separator));
            case CoarseningRule.DivideBy(long divisor) -> json.put("divide_by", divisor);
        };
    }
}
