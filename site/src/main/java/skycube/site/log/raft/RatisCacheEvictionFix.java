package skycube.site.log.raft;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIndex;

/**
 * After a start, Ratis keeps on the heap every segment that it replays, until it has next closed one itself. That is all of the log
 * since the checkpoint, which a busy disk can make larger than the heap. It has no setting for that, so this sets its field.
 */
final class RatisCacheEvictionFix {
    private boolean isEvictionAllowed;

    /** The first call counts. It must come before any append, while all entries are in segments that are closed and synced. */
    synchronized void allowEviction(RaftLog log) {
        if (isEvictionAllowed) {
            return;
        }
        isEvictionAllowed = true;
        try {
            var safeToEvict = (RaftLogIndex) read(read(log, "fileLogWorker"), "safeCacheEvictIndex");
            safeToEvict.updateToMax(log.getNextIndex() - 1, _ -> {});
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its cache of segments in another way", e);
        }
    }

    private static Object read(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
