package skycube.app.hub;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Optional;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.topology.ConfigValueReader;
import skycube.hub.model.BoardName;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.LookupUpload;

/** Putting, reading and deleting the console's boards. A token with a condition sees only its own; only its owner changes one. */
record BoardHandlers(HubCaller hubCaller, OuterSqlComponents sql) {
    private static final int MAX_BYTES = 64 << 10;
    private static final long CONFIRM_MILLIS = 10_000;

    /** A board that this hub lacks may just have been put at the other. */
    private static final long CATCH_UP_MILLIS = 2_000;

    void put(HttpCall call) throws IOException, InterruptedException {
        BoardName board = named(call);
        byte[] document = call.body(MAX_BYTES);
        checked(call, document);
        boolean hadBoard = change(call, board, document);
        // Another request may have deleted it since.
        call.reply(hadBoard ? 200 : 201, json(find(board).orElseThrow(() -> unknown(board))));
    }

    /** Replies with the board as the console reads it, and stores nothing. */
    void check(HttpCall call) throws IOException, InterruptedException {
        call.reply(200, checked(call, call.body(MAX_BYTES)));
    }

    private ObjectNode checked(HttpCall call, byte[] document) throws IOException, InterruptedException {
        hubCaller.awaitServing();
        ObjectNode board =
                BoardChecker.check(HttpCall.parseJson(document), hubCaller.hub().schema(), sql.oneTime(call.scope()));
        if (Json.MAPPER.writeValueAsBytes(board).length > MAX_BYTES) {
            throw new Problem(413, "with its defaults filled in, a board may have " + MAX_BYTES + " bytes");
        }
        return board;
    }

    void get(HttpCall call) throws IOException {
        BoardName board = named(call);
        Optional<LookupUpload> found = find(board).or(() -> {
            hubCaller.await((hub, now) -> hub.awaitCatalogChanges(CATCH_UP_MILLIS, now));
            return find(board);
        });
        call.reply(
                200, "application/json", found.orElseThrow(() -> unknown(board)).content());
    }

    void list(HttpCall call) throws IOException {
        ObjectNode reply = Json.object();
        ArrayNode all = reply.putArray("boards");
        hubCaller.ask((hub, _) -> hub.lookups()).boards().stream()
                .filter(board -> maySee(call, board.owner()))
                .forEach(board -> all.add(json(board)));
        call.reply(200, reply);
    }

    void delete(HttpCall call) {
        BoardName board = named(call);
        if (!change(call, board, new byte[0])) {
            throw unknown(board);
        }
        call.replyNoContent();
    }

    /** Returns whether there was such a board. */
    private boolean change(HttpCall call, BoardName board, byte[] document) {
        if (!call.grant().mayChangeWhatBelongsTo(board.owner())) {
            throw new Problem(403, "only " + board.owner() + " or operator.token may change that owner's boards");
        }
        LookupChangeResult change = hubCaller.await(
                CONFIRM_MILLIS,
                (hub, now) -> hub.putLookup(board.upload(), document, board.owner(), CONFIRM_MILLIS, now));
        return LookupHandlers.hadName(change, "Delete boards that are no longer needed, and wait three minutes");
    }

    private Optional<LookupUpload> find(BoardName board) {
        return hubCaller.ask((hub, _) -> hub.lookups().inForce(board.upload()));
    }

    private static BoardName named(HttpCall call) {
        var board = new BoardName(
                Problem.ifInvalid(() -> ConfigValueReader.checkName(call.segment("name"))),
                requireNonNullElse(call.parameter("owner"), call.bearer()));
        if (!maySee(call, board.owner())) {
            throw unknown(board);
        }
        return board;
    }

    private static boolean maySee(HttpCall call, String owner) {
        return !call.scope().isLimited() || owner.equals(call.bearer());
    }

    private static Problem unknown(BoardName board) {
        return new Problem(
                404,
                "%s has no board named \"%s\"; GET /v1/boards lists those there are"
                        .formatted(board.owner(), board.name()));
    }

    private static ObjectNode json(LookupUpload board) {
        return Json.object()
                .put("name", BoardName.of(board).name())
                .put("owner", board.owner())
                .put("updated_at", board.createdAt())
                .put("bytes", board.content().length);
    }
}
