package skycube.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void theExpectedFailureIsReportedAsSkipped() {
        assertThatThrownBy(() -> run(failing(new AssertionError("the count is 7"))))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void aMarkedTestThatPassesFails() {
        assertThatThrownBy(() -> run(() -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove its @KnownBug");
    }

    @Test
    void aFailureForAnotherReasonIsNotExcused() {
        var other = new AssertionError("the node did not start");
        var crash = new IllegalStateException("the count is 7");

        assertThatThrownBy(() -> run(failing(other))).isSameAs(other);
        assertThatThrownBy(() -> run(failing(crash))).isSameAs(crash);
    }

    @KnownBug(value = "a wrong count", failsWith = "the count is")
    private static void run(Invocation<Void> test) throws Throwable {
        var marked = ExpectedFailureTest.class.getDeclaredMethod("run", Invocation.class);
        ExpectedFailure.run(test, marked.getAnnotation(KnownBug.class));
    }

    private static Invocation<Void> failing(Throwable failure) {
        return () -> {
            throw failure;
        };
    }
}
