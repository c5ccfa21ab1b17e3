package skycube.site.log.raft;

import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link RollbackGuard} and the {@link Envelope} to what arrives at the log port. Ratis's client and admin calls, which share the port, are
 * never admitted.
 */
final class RaftInterceptor implements ServerInterceptor {
    private final RollbackGuard gate;
    private final Envelope envelope;

    RaftInterceptor(Envelope envelope) {
        this.gate = envelope.gate();
        this.envelope = envelope;
    }

    static boolean admits(RollbackGuard gate, Object message) {
        return switch (message) {
            case AppendEntriesRequestProto append -> gate.admitsLeader(append.getLeaderTerm());
            case InstallSnapshotRequestProto install -> gate.admitsLeader(install.getLeaderTerm());
            case RequestVoteRequestProto vote -> {
                var last = vote.getCandidateLastEntry();
                yield gate.admitsCandidate(
                        vote.getCandidateTerm(), new EntryId(last.getTerm(), last.getIndex()), vote.getPreVote());
            }
            case byte[] _ -> true; // The nodes' own service, which is how a floor is learnt.
            default -> false;
        };
    }

    private static @Nullable RaftRpcRequestProto header(Object message) {
        return switch (message) {
            case AppendEntriesRequestProto append -> append.getServerRequest();
            case InstallSnapshotRequestProto install -> install.getServerRequest();
            case RequestVoteRequestProto vote -> vote.getServerRequest();
            default -> null;
        };
    }

    private boolean isCurrent(@Nullable RaftRpcRequestProto header) {
        return header == null || envelope.isCurrent(header);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        var admitted = new AtomicReference<@Nullable RaftRpcRequestProto>();
        var watched = new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendMessage(R reply) {
                // The sender's successor may have been told this node's mark while the request was under way.
                if (isCurrent(admitted.get())) {
                    super.sendMessage(reply);
                }
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(watched, headers)) {
            private boolean isRefused;

            @Override
            public void onMessage(Q message) {
                if (!isRefused && !(admits(gate, message) && isCurrent(header(message)))) {
                    isRefused = true;
                    call.close(Status.FAILED_PRECONDITION.withDescription("refused at the gate"), new Metadata());
                }
                if (!isRefused) {
                    admitted.set(header(message));
                    super.onMessage(message);
                }
            }

            @Override
            public void onHalfClose() {
                if (!isRefused) {
                    super.onHalfClose();
                }
            }
        };
    }
}
