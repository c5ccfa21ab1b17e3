package skycube.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that states the right behaviour, and fails because of a bug in docs/known-issues.md.
 *
 * <p>The test still runs. If an assertion fails, it is reported as skipped. If it passes, it is reported as failed, so
 * that whoever mends the bug also removes the mark and its entry in docs/known-issues.md. Any other exception is an ordinary failure.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** What goes wrong, in a few words. */
    String value();

    /** Text that the failed assertion's message must contain, so that a failure for another reason is not excused. */
    String failsWith() default "";
}
