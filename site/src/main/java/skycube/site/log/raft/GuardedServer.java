package skycube.site.log.raft;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * The Raft server as gRPC is given it: the other nodes' requests go to a {@link ConfirmationGuard}, and all other calls
 * straight to Ratis. It is a dynamic proxy because Ratis has no narrower interface to put in between.
 */
record GuardedServer(RaftServer server, ConfirmationGuard guard) implements InvocationHandler {
    RaftServer asRaftServer() {
        return (RaftServer)
                Proxy.newProxyInstance(RaftServer.class.getClassLoader(), new Class<?>[] {RaftServer.class}, this);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            return switch (arguments == null ? null : arguments[0]) {
                // gRPC uses only the asynchronous form of this call.
                case AppendEntriesRequestProto append -> CompletableFuture.completedFuture(guard.appendEntries(append));
                case RequestVoteRequestProto vote -> guard.requestVote(vote);
                case InstallSnapshotRequestProto install -> guard.installSnapshot(install);
                case null, default -> method.invoke(server, arguments);
            };
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
