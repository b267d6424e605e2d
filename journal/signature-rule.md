# One rule for Ed25519

## Problem

Nodes and third-party verifiers must accept exactly the same signatures, or a member could craft a checkpoint that one accepts and another
rejects. The first assumption was that AWS-LC applies the same rule as Go.

## What a differential test found

`Ed25519Test` crafts signatures from prime-order, mixed-order, small-order and non-canonical points, with canonical and oversized `S`, and
compares the verdicts with Go 1.19. The two agree on `S`, on the cofactorless equation and on `R`. They differ on the public key: Go accepts
non-canonical encodings, such as `y >= p`, and AWS-LC on x86-64 rejects them. So the assumption was wrong.

## Options

| Option | Result |
|---|---|
| Accept those keys as Go does | Needs a second Ed25519 implementation |
| Reject them in `verify` | A configuration could still list one, and Go would count its signatures toward a quorum |
| Reject them when a key is decoded | Chosen: no configuration or certificate can hold one, so the libraries never meet the difference |

Small-order keys are rejected too. Anyone can sign for one, so its owner could deny evidence against it.

The first check used `BigInteger` and showed in the audit's profile, because the ledger decodes a key per bundle. It is now a lookup among
the 48 rejected encodings.
