package org.balvane.auditlog.cli.append;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class BlockingChannelTest {
    @Test
    void writesMoreThanANonBlockingPipeHolds() throws Exception {
        Pipe pipe = Pipe.open();
        pipe.sink().configureBlocking(false);
        FutureTask<byte[]> reader = new FutureTask<>(() -> {
            Thread.sleep(200);
            return Channels.newInputStream(pipe.source()).readAllBytes();
        });
        Thread.startVirtualThread(reader);

        try (OutputStream output = Channels.newOutputStream(new BlockingChannel(pipe.sink()))) {
            output.write(new byte[1 << 20]);
        }

        assertThat(reader.get()).hasSize(1 << 20);
    }
}
