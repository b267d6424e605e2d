package org.balvane.auditlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.balvane.auditlog.cli.Main;
import org.junit.jupiter.api.Test;

final class LookupCommandTest {
    @Test
    void undecodableKeyIsRefused() {
        StringWriter errors = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("lookup", "--client", "client.toml", "--key", "M\ufffdller");

        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString()).contains("--key is not valid UTF-8");
    }
}
