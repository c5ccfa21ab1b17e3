package skycube.cube;

/** The owner of a token may hold three quarters of what the others leave of anything limited, so there is room for the next. */
public final class OwnerShare {
    private OwnerShare() {}

    /**
     * @param own what the owner would hold
     * @param all what all would hold together
     */
    public static boolean fits(long own, long all, long capacity) {
        return capacity - all >= Math.ceilDiv(own, 3);
    }

    /** As {@link #fits}, with a capacity of which one owner alone gets that much. */
    public static boolean allows(long own, long all, long forOneAlone) {
        return fits(own, all, forOneAlone + Math.ceilDiv(forOneAlone, 3));
    }
}
