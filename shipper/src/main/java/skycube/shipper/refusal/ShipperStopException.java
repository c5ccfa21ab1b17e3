package skycube.shipper.refusal;

/** The shipper stops for a reason that only an operator can mend. The message says how, and no line has been given up. */
public class ShipperStopException extends RuntimeException {
    public enum By {
        /** The arguments, the logs or the state are wrong or in doubt. */
        SHIPPER,
        /** The site said no. */
        SITE
    }

    private final By by;

    public ShipperStopException(String message) {
        this(By.SHIPPER, message);
    }

    public ShipperStopException(By by, String message) {
        super(message);
        this.by = by;
    }

    public By by() {
        return by;
    }
}
