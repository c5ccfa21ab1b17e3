package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.security.TokenGrant;
import skycube.duckdb.SharedCapacity;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.LookupUpload;
import skycube.outer.LookupTable;
import skycube.outer.Lookups;

/**
 * Serves the requests that upload, read and delete lookups. Any operator reads all, but only its owner replaces or
 * deletes one.
 */
final class LookupHandlers {
    /** The sites may be behind thin links. */
    private static final long CONFIRM_MILLIS = 60_000;

    private static final long TRANSFER_WAIT_MILLIS = 5_000;

    private final HubCaller hubCaller;
    private final Lookups lookups;
    private final LatestLookupRenewer renewer;

    /** Each takes several times its file's size of the heap. */
    private final SharedCapacity transfers = new SharedCapacity(3);

    LookupHandlers(HubCaller hubCaller, Lookups lookups, LatestLookupRenewer renewer) {
        this.renewer = renewer;
        this.hubCaller = hubCaller;
        this.lookups = lookups;
    }

    void put(HttpCall call) throws IOException, InterruptedException {
        String name = name(call);
        byte[] content;
        enter(call);
        try {
            byte[] file = call.body(LookupTable.MAX_CSV_BYTES);
            content = Problem.ifInvalid(() -> LookupTable.encode(file));
        } finally {
            transfers.giveBack(call.grant().owner(), 1);
        }
        var table = new LookupTable(content);
        boolean hadLookup = change(name, content, call.grant());
        renewer.renewNow();
        call.reply(hadLookup ? 200 : 201, json(name, table));
    }

    void get(HttpCall call) throws IOException, InterruptedException {
        LookupTable table =
                lookups.current(name(call)).orElseThrow(() -> unknown(call)).table();
        enter(call);
        try {
            call.reply(200, "text/csv; charset=utf-8", table.csv());
        } finally {
            transfers.giveBack(call.grant().owner(), 1);
        }
    }

    void list(HttpCall call) throws IOException {
        ObjectNode reply = Json.object();
        ArrayNode all = reply.putArray("lookups");
        lookups.all()
                .forEach(version -> all.add(json(version.upload().name(), version.table())
                        .put("owner", version.upload().owner())
                        .put("created_at", version.upload().createdAt())));
        call.reply(200, reply);
    }

    void delete(HttpCall call) {
        if (!change(name(call), new byte[0], call.grant())) {
            throw unknown(call);
        }
        call.replyNoContent();
    }

    /** Returns whether a lookup had that name. */
    private boolean change(String name, byte[] content, TokenGrant grant) {
        LookupChangeResult change = hubCaller.await(CONFIRM_MILLIS, (hub, now) -> {
            String owner = hub.lookups().current(name).map(LookupUpload::owner).orElse(grant.owner());
            if (!grant.mayChangeWhatBelongsTo(owner)) {
                throw new Problem(
                        403,
                        "\"%s\" belongs to %s; only that token or operator.token may change it".formatted(name, owner));
            }
            return hub.putLookup(name, content, owner, CONFIRM_MILLIS, now);
        });
        return hadName(change, "Delete lookups, or the queries that keep their old versions");
    }

    /** Returns whether the name was in use, or throws the refusal. */
    static boolean hadName(LookupChangeResult change, String howToMakeRoom) {
        return switch (change) {
            case LookupChangeResult.Stored(boolean hadLookup) -> hadLookup;
            case LookupChangeResult.NoRoom(String detail) ->
                throw new Problem(422, "there is no room for it: " + detail + ". " + howToMakeRoom);
            case LookupChangeResult.UpgradeUnconfirmed() -> throw QueryHandlers.upgradeUnconfirmed("boards");
            case LookupChangeResult.Unconfirmed() -> throw new Problem(503, QueryHandlers.UNCONFIRMED);
        };
    }

    /** SQL ignores the case of a table's name, so a lookup's has none. */
    private String name(HttpCall call) {
        String name = call.segment("name").toLowerCase(Locale.ROOT);
        if (!name.matches("[a-z][a-z0-9_-]{0,62}")
                || name.equalsIgnoreCase(hubCaller.hub().schema().table())) {
            throw new Problem(
                    400,
                    "a lookup's name is 1 to 63 letters, digits, '_' or '-', begins with a letter, and is not "
                            + hubCaller.hub().schema().table());
        }
        return name;
    }

    private void enter(HttpCall call) throws InterruptedException {
        if (!transfers.awaitPlace(call.grant().owner(), TRANSFER_WAIT_MILLIS, () -> false)) {
            throw new Problem(429, "this hub is busy with other lookups; ask again");
        }
    }

    private static Problem unknown(HttpCall call) {
        return new Problem(
                404,
                "there is no lookup named \"" + call.segment("name") + "\"; GET /v1/lookups lists those there are");
    }

    private static ObjectNode json(String name, LookupTable table) {
        return Json.object().put("name", name).put("rows", table.rowCount()).putPOJO("columns", table.columns());
    }
}
