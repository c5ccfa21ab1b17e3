package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.CorruptException;
import skycube.wire.TailMessage.Declined;
import skycube.wire.TailMessage.TailCredit;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailMessage.TailsWanted;

/** The sending end of one site's tails on one session: what the hub wants, how far each tail has been sent, and the credit. */
public final class TailSendState {
    /** @param request its {@code from} is the first key that has not been sent */
    private record Progress(TailRequest request, long pages, boolean isDone) {}

    private List<Progress> all = new ArrayList<>();
    private long creditBytes;
    private long sentBytes;

    /** Takes what a hub may say. */
    public void onMessage(TailMessage message) {
        switch (message) {
            case TailsWanted(var requests) ->
                all = new ArrayList<>(requests.stream().map(this::progressOf).toList());
            case TailCredit(long upToBytes) -> creditBytes = upToBytes;
            case TailPage _, Declined _ ->
                throw new CorruptException("one who wants tails does not send "
                        + message.getClass().getSimpleName());
        }
    }

    /** What is left to send, the most urgent first. */
    public Stream<TailRequest> unsent() {
        return all.stream().filter(one -> !one.isDone).map(Progress::request);
    }

    /**
     * Takes the next page of the most urgent tail that has one at hand, if there is credit. The caller must send it.
     *
     * @param source gives the first page that reaches a request's key, or else the tail's last
     */
    public Optional<TailPage> next(Function<TailRequest, Optional<TailPiece>> source) {
        for (int at = 0; at < all.size() && sentBytes < creditBytes; at++) {
            Progress progress = all.get(at);
            TailRequest request = progress.request;
            if (!progress.isDone && source.apply(request).orElse(null) instanceof TailPiece piece) {
                var rest = new TailRequest(
                        request.serial(),
                        request.view(),
                        request.window(),
                        piece.page().end());
                all.set(at, new Progress(rest, progress.pages + 1, piece.isLast()));
                sentBytes += piece.page().size();
                return Optional.of(new TailPage(request.serial(), progress.pages, piece));
            }
        }
        return Optional.empty();
    }

    private Progress progressOf(TailRequest request) {
        return all.stream()
                .filter(known -> known.request.serial() == request.serial())
                .findFirst()
                .orElse(new Progress(request, 0, false));
    }
}
