package org.balvane.auditlog.testkit.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.loadgen.history.Event;

/** The recorded events of one shard. */
public final class History {
    final List<Event.Saved> saved = new ArrayList<>();
    final List<Event.Unconfirmed> unconfirmed = new ArrayList<>();
    final List<Event.Read> reads = new ArrayList<>();
    final List<Event.FailedRead> failedReads = new ArrayList<>();
    final Map<String, CertifiedCheckpoint> checkpoints = new HashMap<>();
    MemberSet liars = MemberSet.EMPTY;
    MemberSet equivocators = MemberSet.EMPTY;

    private final List<Event.Conditions> conditions = new ArrayList<>();
    private long lastTimeUs;

    /** The time during which {@code conditions} held. */
    record Period(Event.Conditions conditions, long startUs, long endUs) {
        /** Returns the end of this period or of the last one in a row after it whose conditions pass {@code filter}. */
        long findEndUs(List<Period> periods, Predicate<Event.Conditions> filter) {
            return periods.stream()
                    .filter(later -> later.startUs >= endUs)
                    .takeWhile(later -> filter.test(later.conditions))
                    .mapToLong(Period::endUs)
                    .reduce(endUs, Math::max);
        }
    }

    /** Reads the events of {@code shard}, and those of no shard, from any number of recorders. */
    public static History read(List<Path> files, ConfigurationChain chain, int shard) throws IOException {
        History history = new History();
        for (Path file : files) {
            int lineNumber = 1;
            try (BufferedReader reader = Files.newBufferedReader(file)) {
                for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
                    history.add(Json.parse(Bytes.fromUtf8(line), Event.class), chain, shard);
                }
            } catch (FormatException e) {
                throw new FormatException(file + ", line " + lineNumber + ": " + e.getMessage(), e);
            }
        }
        return history;
    }

    void add(Event event, ConfigurationChain chain, int shard) {
        switch (event) {
            case Event.Start start -> {
                Json.checkVersion(start.version());
                if (!start.genesisHash().equals(chain.getGenesisHash().toString())) {
                    throw new FormatException("the history is of another cluster: " + start.genesisHash());
                }
            }
            case Event.Certificate certificate -> {
                CertifiedCheckpoint certified = certificate.decode();
                if (certified.checkpoint().origin().shard() == shard) {
                    checkpoints.put(certificate.id(), certified);
                }
            }
            case Event.Saved append -> addIf(append.shard() == shard, saved, append, append.completedUs());
            case Event.Unconfirmed append -> addIf(append.shard() == shard, unconfirmed, append, append.sentUs());
            case Event.Read read -> addIf(read.shard() == shard, reads, read, read.completedUs());
            case Event.FailedRead read -> addIf(read.shard() == shard, failedReads, read, read.completedUs());
            case Event.Conditions change -> addIf(change.shard() == shard, conditions, change, change.timeUs());
            case Event.Liar liar -> liars = liars.with(liar.member());
            case Event.Equivocation equivocation -> equivocators = equivocators.with(equivocation.member());
        }
    }

    List<Period> listPeriods() {
        conditions.sort(Comparator.comparingLong(Event.Conditions::timeUs));
        List<Period> periods = new ArrayList<>();
        for (int index = 0; index < conditions.size(); index++) {
            long endUs =
                    index + 1 < conditions.size() ? conditions.get(index + 1).timeUs() : lastTimeUs;
            periods.add(new Period(conditions.get(index), conditions.get(index).timeUs(), endUs));
        }
        return periods;
    }

    /** Returns the reads that honest nodes answered. */
    List<Event.Read> listHonestReads() {
        return reads.stream().filter(read -> !liars.contains(read.node())).toList();
    }

    CertifiedCheckpoint getCheckpoint(String id) {
        CertifiedCheckpoint certified = checkpoints.get(id);
        if (certified == null) {
            throw new FormatException("the history names checkpoint " + id + ", but lacks it for this shard");
        }
        return certified;
    }

    private <T> void addIf(boolean isOfShard, List<T> events, T event, long timeUs) {
        if (isOfShard) {
            events.add(event);
            lastTimeUs = Math.max(lastTimeUs, timeUs);
        }
    }
}
