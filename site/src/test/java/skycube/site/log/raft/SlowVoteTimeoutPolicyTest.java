package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class SlowVoteTimeoutPolicyTest {
    private final SlowVoteTimeoutPolicy votes = new SlowVoteTimeoutPolicy();

    @Test
    void theNodeThatGrantedThePreVoteIsAskedAgainWhenACallRunsOut() throws IOException {
        var calls = new AtomicInteger();
        votes.ask(request("slow", true), () -> reply(true));
        assertThat(votes.isVoteAwaited()).isTrue();

        RequestVoteReplyProto reply = votes.ask(request("slow", false), () -> {
            if (calls.incrementAndGet() == 1) {
                throw new SocketTimeoutException();
            }
            return reply(true);
        });

        assertThat(reply.getServerReply().getSuccess()).isTrue();
        assertThat(votes.isVoteAwaited()).isFalse();
    }

    @Test
    void aSplitVoteDoesNotWaitForAPausedNode() throws IOException {
        var paused = new CompletableFuture<RequestVoteReplyProto>();
        votes.ask(request("rival", true), () -> reply(true));
        votes.ask(request("rival", false), () -> reply(false));

        assertThatThrownBy(() -> votes.ask(request("paused", false), paused::join))
                .isInstanceOf(IOException.class);
        paused.complete(reply(false));
    }

    private static RequestVoteRequestProto request(String voter, boolean isPreVote) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(ByteString.copyFromUtf8(voter)))
                .setPreVote(isPreVote)
                .build();
    }

    private static RequestVoteReplyProto reply(boolean isGranted) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(isGranted))
                .build();
    }
}
