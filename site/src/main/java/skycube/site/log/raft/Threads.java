package skycube.site.log.raft;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallExecutorSupplier;
import org.jspecify.annotations.Nullable;

/** Gives each call at the log port a thread, but for those of one method, which stay on the one that read them. */
record Threads(MethodDescriptor<?, ?> quickMethod) implements ServerCallExecutorSupplier {
    private static final Executor POOL = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("log-call-", 1).daemon().factory());

    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        return call.getMethodDescriptor().getFullMethodName().equals(quickMethod.getFullMethodName()) ? null : POOL;
    }
}
