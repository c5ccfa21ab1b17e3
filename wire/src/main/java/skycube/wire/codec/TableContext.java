package skycube.wire.codec;

/**
 * When a table was sent, as far as that says what its cells hold.
 *
 * @param isComplete whether it lists every key that had records since the last table. If not, a key that is listed
 *     brings all that it has had in the window since it was last listed.
 * @param window the start of its window
 * @param position its report's. A table at the same position as the last has no new records, only withheld ones.
 * @param peers what other views' tables have shown of the traffic in the same stretch of the log
 */
record TableContext(boolean isComplete, long window, long position, SharedTrafficVolume peers) {
    TableContext incomplete() {
        return new TableContext(false, window, position, peers);
    }
}
