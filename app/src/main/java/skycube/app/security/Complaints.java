package skycube.app.security;

import org.slf4j.Logger;
import skycube.app.Failure;

/** Logs why a file that is read again and again cannot be used, once for each reason in a row. Its owner locks it. */
final class Complaints {
    private final Logger log;
    private final String consequence;
    private String last = "";

    Complaints(Logger log, String consequence) {
        this.log = log;
        this.consequence = consequence;
    }

    void attempt(Runnable reading) {
        try {
            reading.run();
            last = "";
        } catch (Failure e) {
            if (!last.equals(e.getMessage())) {
                last = String.valueOf(e.getMessage());
                log.warn("{}: {}", consequence, last);
            }
        }
    }
}
