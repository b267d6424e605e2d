# Receipts on a non-blocking pipe were lost

**Found by** an independent tester (a model). `append --receipts -` exited with 70. The fix of [receipts-on-stdout-are-overwritten.md](receipts-on-stdout-are-overwritten.md) caused this.

**Cause.** The inherited descriptor has the parent's `O_NONBLOCK`, and a full pipe took no bytes.

**Fix.** The write waits and repeats.

**Test.** `BlockingChannelTest`.
