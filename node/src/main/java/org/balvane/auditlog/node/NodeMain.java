package org.balvane.auditlog.node;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.HostAddresses;

/** The entry point of a node process. The cluster launcher uses it in place of the command-line parser. */
public final class NodeMain {
    private static final int EXIT_CODE_BAD_INPUT = 2;

    private NodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        HostAddresses.shortenDnsCaching();
        try {
            FormatException.checkRange("argument count", arguments.length, 1, 1);
            run(Path.of(arguments[0]), NodeDecorator.NONE);
        } catch (IOException | FormatException e) {
            System.err.println("auditlog: " + (e instanceof FileSystemException ? e.toString() : e.getMessage()));
            System.exit(EXIT_CODE_BAD_INPUT);
        }
    }

    /** Runs the node of {@code settingsFile} until the process gets SIGTERM or SIGINT. */
    public static void run(Path settingsFile, NodeDecorator decorator) throws IOException, InterruptedException {
        try (Node node = new Node(settingsFile, decorator)) {
            Runtime.getRuntime().addShutdownHook(new Thread(node::stopAndWait, "shutdown"));
            node.run();
        }
    }
}
