package skycube.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that is marked as a {@link KnownBug}, and reverses its outcome. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        run(test, call.getExecutable().getAnnotation(KnownBug.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        run(test, call.getExecutable().getAnnotation(KnownBug.class));
    }

    static void run(Invocation<Void> test, KnownBug bug) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError failure) {
            if (String.valueOf(failure.getMessage()).contains(bug.failsWith())) {
                throw new TestAbortedException("known bug: " + bug.value(), failure);
            }
            throw failure;
        }
        throw new AssertionError(
                "this test passes now, so remove its @KnownBug and its entry in docs/known-issues.md: " + bug.value());
    }
}
