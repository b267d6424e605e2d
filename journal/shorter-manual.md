# A manual of half the length

## The problem

The README, the changelog and `docs/` had 64,956 words (`cat docs/*.md README.md CHANGELOG.md | wc -w`). The pages followed the modules, so creating a
cluster meant reading `membership.md`, `runbooks.md`, `transport.md` and `operations.md`, and no page said what a receipt or an epoch is before using the
word. Instructions, specification, thresholds and measurements of three releases shared the same tables.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried. The text was already so dense that single table cells held five rules |
| Three long guides | Rejected: operators, developers and auditors all need sealing, lookups and gap entries, which would appear three times |
| Three short guides that link to one page per topic | Chosen. It gave about 34,000 words |

## What went where

| Content | New location |
|---|---|
| Option tables that repeated `--help` | Deleted |
| Wire formats, the limits on each message, disk formats, the sweep's output and model | The Javadoc of their packages |
| The simulator's properties | The Javadoc of `Property` |
| The rsyslog program, which users had to copy out of a page | `deploy/rsyslog/auditlog.conf`, which the tests now read |
| The sealed format, disclosures and expiry records | `formats.md`, which had lacked them |
| Results of earlier releases, and every run's figures | [The measurements](measurements-moved-from-the-manual.md) |
| Thresholds and special cases of local policies | [The policies](policies-moved-from-the-manual.md) |
| The changelog's lists of fixes in released commits | Deleted; this directory has a file for each bug |

`formats.md` and `reputation.md` kept every rule, since a verifier needs them. They are over a fifth of the manual.

`DocumentationLinkTest` checks every relative link and anchor, because moving a section broke links that nothing had checked.
