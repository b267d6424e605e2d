# A retry after a restart got 403 although its record was saved

**Found** when disclosures were added, and documented as a limit. A gateway has no identity by default, so this was the normal result of a Python append during which the gateway crashed.

**Cause.** An entry's key derives from the sealing session, which ends with the process.

**Fix.** For a request with `disclose=true` that can be retried, the gateway stores each disclosed entry's key, masked with a hash of the request's bytes and the entry (`MaskedEntryKeys`). The retry
brings those bytes. The disk alone still opens nothing, and it could already confirm a guess of a request.

| Option | Why not |
|---|---|
| Answer with the plain receipt and another 2xx status | The caller could not verify that the entry holds its record, and a script would store the receipt as a disclosure |
| Store the session key | One known request would open every entry of the session |

**Cost.** One row and one key derivation per disclosed entry. Another gateway still needs an identity, since it never had the key.

**Test.** `DisclosedAppendIT` retries after a kill, without an identity.
