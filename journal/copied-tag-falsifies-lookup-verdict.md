# A copied tag changed the verdict of a lookup

- **Found by:** an independent tester (a model).
- **Symptom:** One plaintext byte under a tag of another member counted as a match, and turned "may be missing" into "were searched by tag".
- **Cause:** The filter concluded from a match that its member uses the reader's tag secret. Tags are public.
- **Fix:** The verdict names every member with an unopened entry, and states the condition under which none is missing. Taking the owner of a secret from the settings would not be enough, since one member can have used two. An entry whose original key is readable matches by that key alone.
- **Test:** `LookupTest.copiedTagIsNoMatchAndExcusesNoMember`.
- **Cost:** A verdict no longer says "were searched by tag" or "found for". The encoding of a gateway's lookup cursor changes.
