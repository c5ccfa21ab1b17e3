package skycube.app.security;

import org.slf4j.Logger;
import skycube.app.CommandFailure;

/** Logs why a file that is read again and again cannot be used, once for each reason in a row. Its owner locks it. */
final class FileErrorLogger {
    private final Logger log;
    private final String consequence;
    private String last = "";

    FileErrorLogger(Logger log, String consequence) {
        this.log = log;
        this.consequence = consequence;
    }

    void attempt(Runnable reading) {
        try {
            reading.run();
            last = "";
        } catch (CommandFailure e) {
            if (!last.equals(e.getMessage())) {
                last = String.valueOf(e.getMessage());
                log.warn("{}: {}", consequence, last);
            }
        }
    }
}
