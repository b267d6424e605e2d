package org.balvane.auditlog.testkit;

import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;

/** For tests that depend on the exact bytes of their entries. */
public final class PlaintextClients {
    private PlaintextClients() {}

    public static AuditLogClient openClient(Path clientFile) throws IOException {
        return AuditLogClient.open(ClientConfig.read(clientFile), ClientOptions.DEFAULT.withPlaintext(true));
    }
}
