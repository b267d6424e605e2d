# Unread short responses exhausted the heap

An independent tester (a model) found it on real processes.

- **Symptom:** One client opened 250 connections and read none of its 10-byte responses. The node exited with `OutOfMemoryError` in 30 s.
- **Cause:** Send queues counted bytes on the wire. Such a response takes 320 bytes of heap. The queues to peers had the same mistake.
- **Fix:** Every limit on a send queue counts 384 bytes more for each message.
- **Test:** `FrameWriterTest.countsTheHeapOfShortFrames`.
- **Cost:** A peer's control queue holds about 5,000 short messages before it drops any.
