package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.seal.EntryView;

/** A verified entry that a lookup found or, with {@link EntryMetadata#eventIndex}, one event of it. */
public record Match(EntryMetadata metadata, EntryView view) {
    /** Receives the matches of one lookup. Calls do not overlap, but may come from different threads. */
    public interface Sink {
        void accept(Match match) throws IOException, InterruptedException;
    }
}
