package skycube.site.log.raft;

import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.MetadataUtils;

/**
 * Refuses a call that is meant for another node. TLS admits all nodes of the site alike, so with one wrong address a
 * node could otherwise take one peer's word for both, and go on without records that only the other has. Calls that name
 * no recipient, as Ratis's own, pass.
 */
public record RecipientCheck(String self) implements ServerInterceptor {
    /** The status of a refusal, whose description is written for the caller's operator. */
    public static final Status.Code WRONG_NODE = Status.Code.NOT_FOUND;

    private static final Metadata.Key<String> RECIPIENT =
            Metadata.Key.of("skycube-to", Metadata.ASCII_STRING_MARSHALLER);

    /** Addresses each call of a channel to that node. */
    public static ClientInterceptor addressTo(String node) {
        var headers = new Metadata();
        headers.put(RECIPIENT, node);
        return MetadataUtils.newAttachHeadersInterceptor(headers);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String recipient = headers.get(RECIPIENT);
        if (recipient == null || recipient.equals(self)) {
            return next.startCall(call, headers);
        }
        call.close(
                WRONG_NODE.toStatus().withDescription("its log address leads to " + self + "; check the topology"),
                new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
