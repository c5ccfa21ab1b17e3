package skycube.site.log.raft;

import java.util.List;
import org.apache.ratis.util.ExitUtils;

/** Keeps Ratis from ending the process, and from hiding the death of a thread that is not its own. */
final class RatisExitGuard {
    private RatisExitGuard() {}

    /** Loading {@link ExitUtils} replaces the process's handler of uncaught exceptions by one that, with exits disabled, only logs. */
    static synchronized void disable() {
        Thread.UncaughtExceptionHandler ofProcess = Thread.getDefaultUncaughtExceptionHandler();
        ExitUtils.disableSystemExit();
        Thread.UncaughtExceptionHandler ofRatis = Thread.getDefaultUncaughtExceptionHandler();
        if (ofProcess != null && ofProcess != ofRatis) {
            Thread.setDefaultUncaughtExceptionHandler(
                    (thread, cause) -> (beganInRatis(cause) ? ofRatis : ofProcess).uncaughtException(thread, cause));
        }
    }

    /** The log notices such a failure, as on a full disk, and starts Ratis anew. */
    private static boolean beganInRatis(Throwable cause) {
        return List.of(cause.getStackTrace()).reversed().stream()
                .filter(frame -> frame.getModuleName() == null)
                .limit(1)
                .anyMatch(frame -> frame.getClassName().startsWith("org.apache.ratis."));
    }
}
