package skycube.site.log.port;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Serves the calls of another node's {@link RpcClient}. It begins them in their order, and replies to each when it is done. */
public record RpcServer(Handler handler) implements LogPort.Service {
    public interface Handler {
        /** While it blocks, the later calls of the same channel wait. */
        CompletableFuture<byte[]> handle(int kind, byte[] request) throws IOException;
    }

    @Override
    public void serve(PeerSocket socket) throws IOException {
        var replies = new SendQueue();
        replies.startWritingTo(socket);
        try {
            while (true) {
                NodeMessage request = socket.read();
                var _ = begin(request)
                        .whenComplete((result, failure) -> replies.add(
                                failure == null ? request.reply(result) : request.failure(failure.toString())));
            }
        } finally {
            replies.close();
        }
    }

    private CompletableFuture<byte[]> begin(NodeMessage request) {
        try {
            return handler.handle(request.kind(), request.payload());
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
