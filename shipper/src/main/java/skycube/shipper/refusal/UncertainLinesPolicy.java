package skycube.shipper.refusal;

import org.slf4j.LoggerFactory;

/** What the operator wants done with lines of which the shipper cannot tell whether they are saved. */
public enum UncertainLinesPolicy {
    REFUSE,
    /** Loses no line, but may save some twice. */
    SEND,
    /** Saves no line twice, but may lose some. */
    SKIP;

    /**
     * Returns whether to send the lines.
     *
     * @param doubt what was found
     * @param choices what the operator can do about it
     */
    public boolean decide(String doubt, String choices) {
        if (this == REFUSE) {
            throw new ShipperStopException(doubt + ". " + choices);
        }
        LoggerFactory.getLogger(UncertainLinesPolicy.class)
                .warn("{}. {}, as --when-unsure says", doubt, this == SEND ? "Sending" : "Skipping");
        return this == SEND;
    }
}
