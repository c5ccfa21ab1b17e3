package skycube.site.log.raft;

import java.io.IOException;
import java.net.ProtocolException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeMessage;
import skycube.site.log.port.PeerSocket;

/**
 * Answers the other nodes' Raft requests. Each must pass the {@link RollbackGuard} and its {@link IncarnationHeader}, and then goes to the
 * {@link AppendAcknowledgementGuard}. Ratis's client and admin requests have no way in.
 */
record RaftService(
        IncarnationHeader incarnationHeader, AppendAcknowledgementGuard acknowledgementGuard, LeaderHangUpWatch hangUps)
        implements LogPort.Service {
    // The kinds of request. Each payload is Ratis's own message.
    static final int APPEND = 0;
    static final int VOTE = 1;
    static final int INSTALL = 2;

    private interface Answer {
        MessageLite make() throws IOException;
    }

    static boolean admits(RollbackGuard rollbackGuard, RequestVoteRequestProto vote) {
        var last = vote.getCandidateLastEntry();
        return rollbackGuard.admitsCandidate(
                vote.getCandidateTerm(), new EntryId(last.getTerm(), last.getIndex()), vote.getPreVote());
    }

    @Override
    public void serve(PeerSocket socket) throws IOException {
        try {
            while (true) {
                NodeMessage request = socket.read();
                if (request.kind() != VOTE) {
                    hangUps.onLeaderHeard(socket);
                }
                socket.write(replyTo(request));
            }
        } finally {
            hangUps.onEnded(socket);
        }
    }

    private NodeMessage replyTo(NodeMessage request) {
        try {
            return request.reply(answer(request).toByteArray());
        } catch (IOException | RuntimeException e) {
            return request.failure(e.toString());
        }
    }

    private MessageLite answer(NodeMessage request) throws IOException {
        RollbackGuard rollbackGuard = incarnationHeader.rollbackGuard();
        var in = UnsafeByteOperations.unsafeWrap(request.payload()).newCodedInput();
        in.enableAliasing(true); // The entries share the payload, which nobody writes to.
        return switch (request.kind()) {
            case APPEND -> {
                var append = AppendEntriesRequestProto.parseFrom(in);
                yield answerIf(
                        rollbackGuard.admitsLeader(append.getLeaderTerm()),
                        append.getServerRequest(),
                        () -> acknowledgementGuard.appendEntries(append));
            }
            case VOTE -> {
                var vote = RequestVoteRequestProto.parseFrom(in);
                yield answerIf(
                        admits(rollbackGuard, vote),
                        vote.getServerRequest(),
                        () -> acknowledgementGuard.requestVote(vote));
            }
            case INSTALL -> {
                var install = InstallSnapshotRequestProto.parseFrom(in);
                yield answerIf(
                        rollbackGuard.admitsLeader(install.getLeaderTerm()),
                        install.getServerRequest(),
                        () -> acknowledgementGuard.installSnapshot(install));
            }
            default -> throw new ProtocolException("there is no request of kind " + request.kind());
        };
    }

    private MessageLite answerIf(boolean isAdmitted, RaftRpcRequestProto header, Answer answer) throws IOException {
        if (isAdmitted && incarnationHeader.isCurrent(header)) {
            MessageLite reply = answer.make();
            // The sender's successor may have been told this node's mark while the request was under way.
            if (incarnationHeader.isCurrent(header)) {
                return reply;
            }
        }
        throw new IOException("refused at the gate");
    }
}
