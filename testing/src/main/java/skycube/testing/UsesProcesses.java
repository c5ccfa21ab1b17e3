package skycube.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test class that starts real nodes or outside programs. Nodes that are starved of CPU take each other for dead, so {@code bin/test}
 * begins it only when there are cores for them. {@code bin/test --quick} leaves it out.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag(UsesProcesses.TAG)
public @interface UsesProcesses {
    String TAG = "process";
    int USUAL_NODES = 5;

    /** How many run at once, at most. */
    int nodes() default USUAL_NODES;

    /** Whether it fails if its nodes are some seconds late. It then reserves twice the cores. */
    boolean hasDeadlines() default false;
}
