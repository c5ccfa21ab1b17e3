package skycube.wire;

/**
 * Lets a group through once what it withholds of one measure exceeds a floor, a share of the window's total, and a proportion of
 * its own size. The last two grow by themselves, so the hub need not speak again each time the totals do. For each proportion,
 * the site reports a {@link RelativeCap}.
 */
public record SendThreshold(int measure, long floor, float share, ProportionalLimit proportion) {
    /** Lets every group through. */
    public static final SendThreshold OPEN = new SendThreshold(0, 0, 0);

    public SendThreshold(int measure, long floor, float share) {
        this(measure, floor, share, ProportionalLimit.NONE);
    }

    /** Returns the part of the threshold that is the same for all groups. */
    public long threshold(long total) {
        return Math.max(floor, (long) (share * (double) total));
    }

    public SendThreshold aboveOneRecord() {
        return new SendThreshold(measure, Math.max(1, floor), share, proportion);
    }

    public boolean isRelative() {
        return !proportion.equals(ProportionalLimit.NONE);
    }

    /** Whether it only spaces out the reports of groups that the final answer needs. It ends when the window is sealed. */
    public boolean limitsGrowth() {
        return isRelative() && proportion.per() == measure;
    }
}
