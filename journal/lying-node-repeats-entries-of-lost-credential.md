# A lying node could repeat the entries of a gateway's lost credential

**Found by.** The project's own review (a model), which listed it as a limit.

**How it showed.** When the credential that had signed entries in flight was lost or expired, the gateway waited 40 s and signed them again. A node that kept the originals could submit them afterwards.

**Cause.** The wait bounded only how long an honest node holds a bundle.

**Fix.** The gateway signs them again only once f+1 nodes confirm that the log accepts nothing more from the earlier client. `Request.GetClientState` asks that. Since nothing can then repeat, the change no longer appends a gap entry.

**Test.** `CredentialChangeIT.signsUnsavedEntriesAgainOnlyOnceTheEarlierCredentialIsRevoked`.

**Cost.** That shard's spool stops until the member revokes the client. That needs the admin key, as issuing the new credential does.
