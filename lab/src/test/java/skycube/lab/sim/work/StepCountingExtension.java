package skycube.lab.sim.work;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/** Runs the tests that are marked {@link CountsSteps}. They take turns, since they share one counter. */
final class StepCountingExtension implements InvocationInterceptor {
    private static final ClassLoader COUNTING = new StepCountingClassLoader();

    @Override
    public void interceptTestMethod(
            Invocation<Void> original, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws ReflectiveOperationException {
        original.skip();
        synchronized (COUNTING) {
            Class<?> copy = COUNTING.loadClass(call.getTargetClass().getName());
            ReflectionSupport.invokeMethod(
                    copy.getDeclaredMethod(call.getExecutable().getName()), ReflectionSupport.newInstance(copy));
        }
    }
}
