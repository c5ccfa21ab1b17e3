package skycube.wire;

/**
 * Lets a group through once what it withholds of one measure exceeds both a floor and a share of the window's total.
 * A share grows with the window by itself, so the hub need not speak again each time the totals do.
 */
public record SendThreshold(int measure, long floor, float share) {
    /** Lets every group through. */
    public static final SendThreshold OPEN = new SendThreshold(0, 0, 0);

    public long threshold(long total) {
        return Math.max(floor, (long) (share * (double) total));
    }
}
