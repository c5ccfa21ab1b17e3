package skycube.site.log;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.KnownLength;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status.Code;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import skycube.site.ingest.Attempts;

/** What the nodes of a site ask of each other besides Raft: gRPC calls of plain bytes, at the log port. */
enum PeerCall {
    /** A {@link StatusRequest}, for a {@link Status}. */
    STATUS(_ -> Duration.ofSeconds(1)),
    /** A command, for its outcome. */
    FORWARD(Admission::patience),
    /** An offset, for a chunk of the checkpoint. */
    CHECKPOINT(_ -> Duration.ofSeconds(5)),
    /** A segment's name and an offset, for a chunk of it. */
    SEGMENT(_ -> Duration.ofSeconds(10)),

    /** A slice, the number of one of its pane files and an offset, for a chunk of that. */
    PANE(_ -> Duration.ofSeconds(2)),
    /** The start and end of a minute or an hour, and an offset, for a chunk of its file of the roll-up. */
    ROLL_UP(_ -> Duration.ofSeconds(10)),
    /** Settings, which the leader is to commit. Unlike a batch, they are taken while a disk is full. */
    CONFIGURE(_ -> Duration.ofSeconds(5)),
    /** The id of an attempt that the node took, for whether it has ended without a 200. The reply waits for that end. */
    ATTEMPT(_ -> Attempts.PATIENCE),
    /** Nothing, for a {@link ReadIndex.Report}. */
    READ_INDEX(_ -> Duration.ofSeconds(1));

    private static final String SERVICE = "skycube.log.v1";

    /** The serving side. */
    interface Handler {
        CompletableFuture<byte[]> handle(PeerCall call, byte[] request) throws IOException;
    }

    private final Function<byte[], Duration> deadline;
    final MethodDescriptor<byte[], byte[]> method;

    PeerCall(Function<byte[], Duration> deadline) {
        this.deadline = deadline;
        this.method = describe(name(), MethodDescriptor.MethodType.UNARY);
    }

    static MethodDescriptor<byte[], byte[]> describe(String name, MethodDescriptor.MethodType type) {
        return MethodDescriptor.newBuilder(new Bytes(), new Bytes())
                .setType(type)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
                .build();
    }

    static ServerServiceDefinition service(Handler handler, Consumer<Tunnel> tunnelServer) {
        var service = ServerServiceDefinition.builder(SERVICE).addMethod(Tunnel.METHOD, Tunnel.handler(tunnelServer));
        for (PeerCall call : values()) {
            service.addMethod(
                    call.method, ServerCalls.asyncUnaryCall((request, out) -> call.serve(handler, request, out)));
        }
        return service.build();
    }

    static ServerServiceDefinition tunnelsOnly(Consumer<Tunnel> tunnelServer) {
        return ServerServiceDefinition.builder(SERVICE)
                .addMethod(Tunnel.METHOD, Tunnel.handler(tunnelServer))
                .build();
    }

    /** Whether the peer got the call and could not serve it. Any other failure says nothing of what the peer has. */
    static boolean hasFailedAtPeer(Throwable failure) {
        return org.apache.ratis.thirdparty.io.grpc.Status.fromThrowable(failure).getCode() == Code.ABORTED;
    }

    CompletableFuture<byte[]> make(Channel channel, byte[] request) {
        var reply = new CompletableFuture<byte[]>();
        var options =
                CallOptions.DEFAULT.withDeadlineAfter(deadline.apply(request).toMillis(), TimeUnit.MILLISECONDS);
        ClientCalls.asyncUnaryCall(channel.newCall(method, options), request, new StreamObserver<>() {
            @Override
            public void onNext(byte[] bytes) {
                reply.complete(bytes);
            }

            @Override
            public void onError(Throwable failure) {
                reply.completeExceptionally(failure);
            }

            @Override
            public void onCompleted() {
                if (!reply.isDone()) {
                    reply.completeExceptionally(new IOException("the call ended without a reply"));
                }
            }
        });
        return reply;
    }

    private void serve(Handler handler, byte[] request, StreamObserver<byte[]> out) {
        CompletableFuture<byte[]> reply;
        try {
            reply = handler.handle(this, request);
        } catch (IOException | RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        reply.whenComplete((bytes, failure) -> {
            if (failure == null) {
                out.onNext(bytes);
                out.onCompleted();
            } else {
                out.onError(org.apache.ratis.thirdparty.io.grpc.Status.ABORTED
                        .withDescription(failure.toString())
                        .asException());
            }
        });
    }

    private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] bytes) {
            return new ByteArrayInputStream(bytes);
        }

        @Override
        public byte[] parse(InputStream in) {
            try {
                if (in instanceof KnownLength) {
                    byte[] bytes = new byte[in.available()];
                    in.readNBytes(bytes, 0, bytes.length);
                    return bytes;
                }
                return in.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
