# Three documented queries could not be made

**Found by.** Independent testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `GET /v1/lookup?scan=true` was a 400 | The route did not list the parameter | It does | `FhirSearchIT.aLookupTakesTheScanParameter` |
| Behind a proxy that rewrites `Host`, `next` named the gateway's own address | Only `X-Forwarded-Proto` was read | Links follow `Forwarded` and the `X-Forwarded-` headers | `FhirSearchIT.linksNameTheReverseProxy` |
| After the first expiry, every accounting was incomplete | The form could not limit the range of the log | It has a first day of saving | `AccountingPageIT.theFormCanLeaveOutEntriesThatWereSavedEarlier` |

An accounting cannot leave out expired entries by itself, because a sender's clock can date an event after the time at which it was saved.

**Cost.** An accounting by practitioner with that day scans the range instead of using the agent index.
