# Another sender on the same address hid a refused one

**Found by.** An independent tester (a model). `check --gateway` passed while a sender of the wrong authority was still refused.

**Cause.** Any success removed the address's refusal without a certified subject.

**Fix.** Only the same certified subject ends a refusal. The subject that an untrusted certificate claims does not tell senders apart: each `gateway
init` issues the same one.

**Test.** `SyslogGapsIT.keepsARefusalThroughAnotherSendersSuccessAndItsPeriodThroughARestart`.

**Cost.** After an untrusted certificate is replaced, the problem remains for 35 minutes or until a restart.
