package skycube.site.ingest;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Walks OTLP's messages in one of its two encodings. Each method reads the value of the member just reached. */
interface OtlpMessageReader {
    /** The members that are read, by their numbers in protobuf and their names in JSON. */
    enum Member {
        RESOURCE_LOGS(1, "resourceLogs"),
        RESOURCE(1, "resource"),
        SCOPE_LOGS(2, "scopeLogs"),
        RESOURCE_ATTRIBUTES(1, "attributes"),
        LOG_RECORDS(2, "logRecords"),
        TIME(1, "timeUnixNano"),
        BODY(5, "body"),
        ATTRIBUTES(6, "attributes"),
        OBSERVED_TIME(11, "observedTimeUnixNano"),
        KEY(1, "key"),
        VALUE(2, "value"),
        VALUES(1, "values"),
        STRING(1, "stringValue"),
        BOOL(2, "boolValue"),
        INT(3, "intValue"),
        DOUBLE(4, "doubleValue"),
        ARRAY(5, "arrayValue"),
        MAP(6, "kvlistValue"),
        BYTES(7, "bytesValue");

        final int number;
        final String jsonName;

        Member(int number, String jsonName) {
            this.number = number;
            this.jsonName = jsonName;
        }
    }

    /** Enters the outermost message, which must be the whole body. */
    void enterRequest() throws IOException;

    /** Enters the message that is the value of the member just reached. */
    void enter() throws IOException;

    /** Goes to the next value of one of those members, and skips all others. At the message's end it leaves it, and returns null. */
    @Nullable
    Member next(Member... members) throws IOException;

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
