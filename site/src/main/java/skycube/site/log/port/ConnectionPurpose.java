package skycube.site.log.port;

/** What a connection carries. Its first message has the ordinal as its kind, and the name of the node that it is meant for. */
public enum ConnectionPurpose {
    /** Raft's requests, each answered before the next is read. */
    RAFT,
    /** The calls of a {@link RpcClient}. */
    CALLS,
    TUNNEL,
    /** The calls of a {@link NodeInfoExchange}. */
    NODE_INFO
}
