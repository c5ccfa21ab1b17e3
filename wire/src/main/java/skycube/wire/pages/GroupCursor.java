package skycube.wire.pages;

import skycube.cube.Totals;

/** Visits groups in the order of their keys. It begins before the first, and what it lends holds until it advances. */
public interface GroupCursor {
    /** Moves to the next group, if there is one. */
    boolean advance();

    /** A buffer that begins with the group's key. */
    byte[] key();

    int keyLength();

    /** Row 0 has the group's totals. */
    Totals totals();
}
