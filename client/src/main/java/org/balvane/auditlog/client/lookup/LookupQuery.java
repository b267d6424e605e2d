package org.balvane.auditlog.client.lookup;

import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.GapNotice;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup searches for, and the scope of its verdict.
 *
 * @param keys routing keys or patient references. Several state that all of them mean one subject, and none selects every audit event
 * @param eventPeriod when the events happened
 * @param savePeriod limits the scope, and the scan, to the entries that may have been saved in it
 * @param members limits the scope to the entries of these members, by name or number; empty for all
 * @param excludedSources the sources whose gap entries and unkeyed records the verdict does not cover
 * @param trustsIndex whether to read only the entries that an unverified index names. The verdict is then never complete
 * @param scansAll whether to read every entry even where a verified index exists, which also finds the key in the text of other records
 * @param criteria further conditions, which only audit events can meet
 * @param matchesRecordedTime whether {@code eventPeriod} also selects the events that were recorded in it, as FHIR's {@code date} does
 * @param renamedMember set by {@link #withOwnMember} to the number of the only one of {@code members}, if that number has had other names
 */
public record LookupQuery(
        List<Bytes> keys,
        Period eventPeriod,
        Period savePeriod,
        List<String> members,
        List<String> excludedSources,
        boolean trustsIndex,
        boolean scansAll,
        List<EventCriterion> criteria,
        boolean matchesRecordedTime,
        @Nullable Integer renamedMember) {
    /** In {@link #excludedSources}, stands for every source. */
    public static final String ALL_SOURCES = "*";

    public LookupQuery {
        keys = keys.stream().distinct().toList();
        members = List.copyOf(members);
        excludedSources = List.copyOf(excludedSources);
        criteria = List.copyOf(criteria);
        if (keys.isEmpty() && trustsIndex) {
            throw new FormatException("keys is empty; an index needs at least one key");
        }
        keys.forEach(key -> FormatException.checkRange("key length in bytes", key.length(), 0, Limits.MAX_KEY_BYTES));
    }

    public LookupQuery(
            List<Bytes> keys,
            Period eventPeriod,
            Period savePeriod,
            List<String> members,
            List<String> excludedSources,
            boolean trustsIndex,
            boolean scansAll,
            List<EventCriterion> criteria) {
        this(keys, eventPeriod, savePeriod, members, excludedSources, trustsIndex, scansAll, criteria, false, null);
    }

    public LookupQuery(
            List<Bytes> keys,
            Period eventPeriod,
            Period savePeriod,
            List<String> members,
            List<String> excludedSources,
            boolean trustsIndex) {
        this(keys, eventPeriod, savePeriod, members, excludedSources, trustsIndex, false, List.of());
    }

    /** Returns a query for {@code keys} in the whole log. */
    public static LookupQuery forKeys(Bytes... keys) {
        return forEvents(List.of(keys), List.of());
    }

    /** Returns a query for the audit events in the whole log that meet {@code criteria}, and name one of {@code keys} unless that is empty. */
    public static LookupQuery forEvents(List<Bytes> keys, List<EventCriterion> criteria) {
        return new LookupQuery(keys, Period.ALL, Period.ALL, List.of(), List.of(), false, false, criteria);
    }

    public LookupQuery withEventPeriod(Period period) {
        return new LookupQuery(
                keys,
                period,
                savePeriod,
                members,
                excludedSources,
                trustsIndex,
                scansAll,
                criteria,
                false,
                renamedMember);
    }

    /** Selects the events that happened, or were recorded, in {@code period}. */
    public LookupQuery withEventOrRecordedPeriod(Period period) {
        return new LookupQuery(
                keys,
                period,
                savePeriod,
                members,
                excludedSources,
                trustsIndex,
                scansAll,
                criteria,
                true,
                renamedMember);
    }

    public LookupQuery withSavePeriod(Period period) {
        return new LookupQuery(
                keys,
                eventPeriod,
                period,
                members,
                excludedSources,
                trustsIndex,
                scansAll,
                criteria,
                matchesRecordedTime,
                renamedMember);
    }

    public LookupQuery withMembers(String... namesOrNumbers) {
        return new LookupQuery(
                keys,
                eventPeriod,
                savePeriod,
                List.of(namesOrNumbers),
                excludedSources,
                trustsIndex,
                scansAll,
                criteria,
                matchesRecordedTime,
                null);
    }

    /**
     * Limits the scope to the reader's own organization, which has the number {@code member} in {@code chain}. An earlier name of that
     * number may be its own or a predecessor's, so an entry under such a name belongs to it if the reader's identities open it.
     */
    public LookupQuery withOwnMember(ConfigurationChain chain, int member) {
        return new LookupQuery(
                keys,
                eventPeriod,
                savePeriod,
                List.of(chain.getNewest().members().get(member).name()),
                excludedSources,
                trustsIndex,
                scansAll,
                criteria,
                matchesRecordedTime,
                new MemberNames(chain).listNames(member).size() > 1 ? member : null);
    }

    public LookupQuery withExcludedSources(String... sources) {
        return new LookupQuery(
                keys,
                eventPeriod,
                savePeriod,
                members,
                List.of(sources),
                trustsIndex,
                scansAll,
                criteria,
                matchesRecordedTime,
                renamedMember);
    }

    public LookupQuery withTrustedIndex() {
        return new LookupQuery(
                keys,
                eventPeriod,
                savePeriod,
                members,
                excludedSources,
                true,
                false,
                criteria,
                matchesRecordedTime,
                renamedMember);
    }

    public LookupQuery withScan() {
        return new LookupQuery(
                keys,
                eventPeriod,
                savePeriod,
                members,
                excludedSources,
                false,
                true,
                criteria,
                matchesRecordedTime,
                renamedMember);
    }

    /** Returns the first criterion on agents of a query without keys, or null. */
    public @Nullable EventCriterion findSubjectAgent() {
        return criteria.stream()
                .filter(criterion -> keys.isEmpty() && criterion.parameter().isAgent())
                .findFirst()
                .orElse(null);
    }

    /** Returns the time of {@code event} to compare with {@link #eventPeriod}. */
    @Nullable
    TimeSpan selectTime(AuditEvent event) {
        TimeSpan recordedTime = event.recordedTime();
        return matchesRecordedTime && recordedTime != null && eventPeriod.overlaps(recordedTime)
                ? recordedTime
                : event.time();
    }

    /** Returns false if the scope has the entries of only one organization. */
    boolean maySpanMembers() {
        return members.size() != 1 || members.getFirst().chars().allMatch(Character::isDigit);
    }

    /** Returns whether a key has the form of a patient's, so that a key of another form is known not to be a patient's key. */
    boolean hasPatientKey() {
        return keys.stream().anyMatch(LookupQuery::isPatientKey);
    }

    boolean hasOnlyPatientKeys() {
        return keys.stream().allMatch(LookupQuery::isPatientKey);
    }

    /** A number includes every organization that has had it; a name includes only one. */
    boolean includesMember(int number, String name) {
        return members.isEmpty()
                || members.contains(name)
                || members.contains(Integer.toString(number))
                || (renamedMember != null && renamedMember == number);
    }

    /** Returns whether {@code name}, which is in the scope, is so only as an earlier name of {@link #renamedMember}. */
    boolean isEarlierName(String name) {
        return renamedMember != null && !members.contains(name);
    }

    /**
     * Returns the query for the gap entries that were saved after the save period and concern a time in both periods, or null if there
     * can be none in the scope. A gateway appends a gap entry only when the outage is over.
     */
    @Nullable
    LookupQuery createLaterGapQuery() {
        Instant savedUntil = savePeriod.until();
        if (savedUntil == null
                || trustsIndex
                || eventPeriod.equals(Period.ALL)
                || excludedSources.contains(ALL_SOURCES)
                || (eventPeriod.since() != null && !eventPeriod.since().isBefore(savedUntil))) {
            return null;
        }
        Instant until = eventPeriod.until();
        return new LookupQuery(
                List.of(GapNotice.KEY),
                new Period(eventPeriod.since(), until != null && until.isBefore(savedUntil) ? until : savedUntil),
                new Period(savedUntil, null),
                members,
                excludedSources,
                false,
                scansAll,
                List.of(),
                false,
                renamedMember);
    }

    private static boolean isPatientKey(Bytes key) {
        return KeyMatcher.hasPatientForm(PatientId.parse(key.toUtf8()));
    }
}
