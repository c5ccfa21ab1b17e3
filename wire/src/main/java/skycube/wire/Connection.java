package skycube.wire;

import skycube.cube.Now;

/** An ordered, reliable stream of messages to one authenticated peer, until it closes. No call blocks. */
public interface Connection {
    /** The name of the hub or the site (not of its node) at the other end, as its certificate proves. */
    String peer();

    /** Queues a message. The protocol bounds how much it leaves unacknowledged. Does nothing once closed. A message that is too large breaks the connection. */
    void send(byte[] message);

    /** Drops the connection and all that is queued. The endpoint hears no more of it, not even {@code onClose}. */
    void close();

    /**
     * When a byte last arrived, even of an unfinished message, as a {@link Now#elapsed}; {@link Now#LONG_AGO} if none
     * has.
     */
    long heardAt();

    /** How many bytes have arrived, even of an unfinished message, or 0 if they are not counted. */
    default long heardBytes() {
        return 0;
    }

    /** When the message arrived that the endpoint is being handed. Later bytes may have been heard while it waited. */
    default Moment messageArrival() {
        return Moment.exactly(heardAt());
    }

    /** When the messages of the last turn that sent any were handed to the socket. It is {@link Now#LONG_AGO} if they leave at once. */
    default long flushedAt() {
        return Now.LONG_AGO;
    }

    /** From now on the peer gets {@link ArrivalReceipts}, and pulses for as long as this end's thread is busy. */
    default void sendReceipts() {}

    interface Dialer {
        /** Returns at once. What is sent waits for the handshake, and a failure shows as {@code onClose}. */
        Connection dial(String hub);
    }
}
