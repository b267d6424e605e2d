package org.balvane.auditlog.format;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(
                invocation,
                method.getExecutable().getAnnotation(ExpectedFailure.class).message());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(Invocation<Void> invocation, String messagePattern) {
        try {
            invocation.proceed();
        } catch (TestAbortedException missingPrerequisite) {
            throw missingPrerequisite;
        } catch (Throwable failure) {
            if (Pattern.compile(messagePattern, Pattern.DOTALL)
                    .matcher(String.valueOf(failure.getMessage()))
                    .find()) {
                return;
            }
            throw new AssertionError("expected a failure whose message matches " + messagePattern, failure);
        }
        throw new AssertionError("the test passed: remove @ExpectedFailure and the README's known issue");
    }
}
