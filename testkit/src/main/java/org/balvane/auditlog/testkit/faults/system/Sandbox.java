package org.balvane.auditlog.testkit.faults.system;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;

/**
 * Private network, mount and process namespaces. Every interface, mount and process created inside disappears when the
 * program ends, however it ends, and the host's network is never changed.
 */
public final class Sandbox {
    private static final String ENVIRONMENT_VARIABLE = "AUDITLOG_SANDBOX";

    private Sandbox() {}

    public static boolean isActive() {
        return System.getenv(ENVIRONMENT_VARIABLE) != null;
    }

    public static boolean isRoot() {
        return new UnixSystem().getUid() == 0;
    }

    /** Runs this program again, with the same arguments, inside a new sandbox. Returns its exit code. */
    public static int relaunchProgram() throws IOException, InterruptedException {
        if (!isRoot()) {
            throw new CommandException(ExitCode.BAD_INPUT, "network namespaces and disk images require root");
        }
        List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
        command.addAll(List.of("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"));
        // bash stays as process 1, where it reaps orphans.
        command.addAll(List.of("bash", "-c", "ip link set lo up && \"$@\"; exit $?", "sandbox"));
        ProcessHandle.Info self = ProcessHandle.current().info();
        command.add(self.command().orElseThrow());
        command.addAll(List.of(self.arguments().orElseThrow()));
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        builder.environment().put(ENVIRONMENT_VARIABLE, "1");
        return builder.start().waitFor();
    }
}
