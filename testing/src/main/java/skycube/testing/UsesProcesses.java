package skycube.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test class that starts real nodes or outside programs. Nodes that are starved of CPU take each other for dead, so {@code bin/test}
 * runs it on cores where no simulation can crowd it. {@code bin/test --quick} leaves it out.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag(UsesProcesses.TAG)
public @interface UsesProcesses {
    String TAG = "process";
}
