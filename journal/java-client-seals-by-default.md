# The Java client seals by default

## Problem

`AuditLogClient.append` stored what it was given. The first example in the docs let another member read a patient's key and text.

## Recognizing an entry that the caller has sealed

Programs that followed the docs call `append(sealer.seal(entry))`, and must not be sealed twice.

| Option | Result |
|---|---|
| A type for sealed entries | Rejected: it breaks those programs, and the type is lost in their queues |
| The data starts with the seal prefix | Rejected: content with those five bytes would be stored in the clear, with its key |
| The prefix, a well-formed envelope, and a key with the form of a tag (20 bytes, byte 16 is zero) | Chosen. No text key has that form. `DefaultSealingTest.appendSealsEachEntryOnce` appends a ciphertext as content |

Plaintext is an option of the client and not a second `append`, so a load generator changes in one line. `Producer.appendAsStored` serves
queues that mix sealed entries with gap entries.

## A Producer must repeat its bytes

A caller replays plaintext from its spool after a crash, and sealing is random. None of the rejected options was built.

| Option | Result |
|---|---|
| Refuse unsealed entries | Safe, but leaves the hardest part of sealing to every caller |
| Derive the session from the producer key | That key would open every entry for ever, although a client without an identity must not read. A rotation would also change the bytes |
| Accept any saved leaf at the sequence number | Another entry would get its receipt, where today there is a conflict |
| Keep the sessions in the state directory | Chosen. `append` had this logic already, with the race of a rotation; it is now `ReplaySealer` for both |

The cost: the file opens the entries of its sessions, and a session is dropped only when a producer opens beyond it. If the file is lost, the
replay conflicts at the first sequence of the new session, and that conflict says `mayBeSaved()`. So does the replay of a spool that 71dec37a began in plaintext.

## Plaintext before ledger version 3

Without session nonces, equal plaintext entries of two processes on a stream become one. A plaintext client now refuses to start a numbering
there; a plaintext gateway keeps its spool meanwhile. Sealed entries differ anyway, and replays of stored numberings continue.

## Seal version 1

No new session has it. Entries that an earlier release may have submitted still repeat their bytes, or they would be saved twice; so do those in an old gateway
spool, whose content is no longer available. Readers show all of them as `author_unverified`.
