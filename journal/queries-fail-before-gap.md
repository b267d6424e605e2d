# A lost segment made earlier entries unreadable

An independent tester (a model) found it on real processes.

- **Symptom:** `read`, `lookup` and `prove` failed for indexes below a gap.
- **Cause:** Every proof led to the newest checkpoint, which needs hashes from the gap.
- **Fix:** A lost segment's index supplies them. Without it, the proof leads to the last checkpoint before the gap, with a warning.
- **Test:** `ArchiveQueryIT.theEntriesBeforeALostSegmentStayReadable`.
- **Cost:** In the second case the entries rest on their own epoch's keys only.
