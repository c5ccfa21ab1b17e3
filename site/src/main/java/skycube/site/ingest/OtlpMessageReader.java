package skycube.site.ingest;

import java.io.IOException;

/** Walks OTLP's messages in one of its two encodings. Each method reads the value of the member just reached. */
interface OtlpMessageReader {
    interface Action {
        void run() throws IOException;
    }

    /** A member by its number in protobuf and its name in JSON, and what to do with each of its values. */
    record Member(int number, String name, Action action) {}

    /** The outermost message, which must be the whole body. */
    void request(Member member) throws IOException;

    /** Members that are not named are skipped. */
    void message(Member... members) throws IOException;

    /** Not checked, so that bad text costs only its own record. */
    byte[] text() throws IOException;

    long integer() throws IOException;

    boolean flag() throws IOException;

    /** Bytes as text, in the Base64 that OTLP's JSON has for them. */
    byte[] base64() throws IOException;

    long fixedInteger() throws IOException;

    double real() throws IOException;

    /** About how much of the body has been read. */
    long bytesRead();
}
