package skycube.site.log.raft;

import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;

/**
 * Names the {@linkplain NodeIncarnationTable incarnations} of sender and receiver in the header of each Raft request,
 * and checks them on arrival. They travel in a list that Ratis uses only in its clients' requests.
 */
record IncarnationHeader(NodeIncarnationTable incarnations, RollbackGuard rollbackGuard) {
    /** A node that has stepped aside names no sender, so its requests are refused and it cannot go on leading. */
    RaftRpcRequestProto address(RaftRpcRequestProto header) {
        long sender = incarnations.claimed();
        return header.toBuilder()
                .addRepliedCallIds(
                        incarnations.hasJoined() && !rollbackGuard.isAside() ? sender : NodeIncarnationTable.NONE)
                .addRepliedCallIds(incarnations.of(header.getReplyId().toStringUtf8()))
                .build();
    }

    boolean isCurrent(RaftRpcRequestProto header) {
        return header.getRepliedCallIdsCount() == 2
                && incarnations.areCurrent(
                        header.getRequestorId().toStringUtf8(),
                        header.getRepliedCallIds(0),
                        header.getRepliedCallIds(1));
    }
}
