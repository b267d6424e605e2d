package org.balvane.auditlog.node.service;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.transport.api.CeremonyFile;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;

/** Keeps the ceremony files that the node's operator publishes, for the other members. It needs no quorum. Confined to the event loop. */
final class CeremonyService {
    private final Path dataDirectory;
    private final WorkQueue operations;

    private interface Operation {
        Response run() throws IOException;
    }

    CeremonyService(ServiceHost host) {
        this.dataDirectory = host.dataDirectory();
        this.operations = new WorkQueue(host.loop(), host.blockingExecutor(), 1);
    }

    void putFile(ClientSession session, long requestId, CeremonyFile file) {
        session.requireOwnOperator("publish its ceremony files");
        submitOperation(session, requestId, () -> {
            AtomicFiles.write(getPath(file.step()), file.content().toUtf8());
            return new Response.Accepted();
        });
    }

    void getFile(ClientSession session, long requestId, CeremonyFile.Step step) {
        Path path = getPath(step);
        submitOperation(
                session,
                requestId,
                () -> new CeremonyFile(step, Files.exists(path) ? Bytes.wrap(Files.readAllBytes(path)) : Bytes.EMPTY));
    }

    private Path getPath(CeremonyFile.Step step) {
        return dataDirectory.resolve("ceremony-" + step + ".json");
    }

    private void submitOperation(ClientSession session, long requestId, Operation operation) {
        operations.submit(
                session,
                () -> {
                    try {
                        return operation.run();
                    } catch (IOException | FormatException e) {
                        throw new RefusalException(
                                RefusalReason.UNAVAILABLE, "the node cannot access the ceremony's file: " + e);
                    }
                },
                response -> session.respond(requestId, response),
                refusal -> session.respond(requestId, refusal));
    }
}
