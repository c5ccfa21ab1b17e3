package skycube.lab.sim.work;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs a test method on a copy of Skycube's classes that counts its steps, so that it can use a {@link WorkMeter}. The
 * method takes no parameters, and its instance is a new one. Put this annotation below a {@code @KnownBug}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(StepCountingExtension.class)
public @interface CountsSteps {}
