# A hub's identity outlives its disk

## Problem

A hub signed revocations with its token signing key, which lives in the data directory. A restore therefore lost the key that would verify what the depots returned. Bugs 54, 99, 107, 108, 142, 221, 300 and 311 were each one path through that gap. The patches before this one were a chain of key endorsements, a list of earlier tokens, a loss report, and belief in a depot's first report, which let a depot revoke anything once.

## Decision

- **One format.** Every record of `_auth` is a statement (`auth/statement`): record id, version vector, canonical JSON and the signature of a hub's identity key. The envelope is one more member of the body, so 0.4.0 reads the record as before. A version's writer is one run of one hub, so what a restored hub writes is concurrent with what it lost, and the record's merge rule decides. No clock orders them.
- **The key is beside the configuration,** and is copied into the data directory, so either can be lost.
- **Pins.** Each hub signs a copy of every other hub's identity key. With only its own key, a hub verifies those copies, and through them everything else.
- **One exchange** compares 256 bucket digests, then short hashes, and sends what is missing. It needs no credential, because the hub may lack the very key of the sender's token.
- **A token carries its key's statement,** unless the fleet's oldest key signs it.
- **Admins' hashes** stay in the hubs' metadata. The record holds SHA-256(salt, hash), which permits no guess without the 32-byte salt.

Hubs still authenticate their sessions with tokens, not with the identity key as the design proposed. A self-signed renewal now verifies anywhere, which gives the same result without a second handshake.

## What the simulation found

The checkers lost `forgetLostRevocations` and `signerToken`, and gained key rotation as a step. A hub must now refuse a revoked token if any hub or every depot holds the revocation.

| State | Failing seeds |
|---|---|
| The first draft | 4 of 100 |
| A presented key needs the fleet's oldest key | 5 of 100 |
| Empty hubs await depots with their restored peer | 4 of 300 |
| No timeout before the first depot | 1 of 400 |

1. **A self-proving token was too strong.** A hub on an empty disk has its identity key, so it accepted its earlier tokens and held no revocation. The token and the exchange now name the fleet's oldest key. Every backup has that, and an empty disk does not. The same rule keeps an unlinked hub on an empty directory a new node; a security test found that it had rejoined its fleet with no data.
2. **An empty hub vouched for a restored one.** It copied its peer, counted as complete, and so ended that peer's wait for depots. The exemption had hidden this. The name `*lost` in the coverage now tells every hub to wait. A new member of `Hello` would have been cleaner, but 0.4.0 would not pass it on.
3. **The 10 s wait** ended while the only depot was cut off. It now starts at the first depot's report.

Wrong guess: I first took all four failures for the first cause. Fixing it only moved them to the second.

Two checker rules were wrong, and are narrower. A token that a hub issued from an empty disk needs a copy of its key somewhere. A depot on a new disk need not refuse a token while an upstream depot, cut off from the hub, has never had the revocation.

A fourth fault appeared in 2 of 12 runs of a scenario with three hubs. A hub ignored one peer's denial while the other delivered, and kept serving after that one had stopped too, because a denied link retries only after minutes. The denial is now remembered. After all of these, 600 of 600 seeds passed before the change of routing, and 100 of 100 with it.

## Costs

One hub with 40,000 credentials, on four cores of a busy machine; three alternating runs.

| | 0.4.0 | Now |
|---|---|---|
| Issuing all | 2.4 to 3.2 s | 3.9 to 4.8 s |
| A token of the fleet's first key | 362 bytes | 393 |
| A token of any other key | 362 bytes | 871 |

So a connection with a token of a second hub or a rotated key sends 0.5 KB more. A binary form of the key's statement would save about half of that; it was not built, to keep one format.

The first start after the upgrade serves within 0.3 s, and signs the records in the background in 5.0 to 5.7 CPU seconds. Depots then pull every record once more. A later start uses 1.0 to 1.4 CPU seconds in its first 5 s, which includes the index of hashes.

## What stays impossible

- A record that no node holds. A token whose grants exceed 12 KB gets 401, and former grants above 2 KB are gone. The tests of 99 and 108 asked for these from no source at all; they now require them from a depot that was down during the restore, and require the refusal otherwise.
- A change that 0.4.0 made and lost is unsigned, and a depot could have forged it. The hub logs it. On a depot it can only withdraw access (bug 142).
- The second test of 311 expected that revoking a hub undoes the revocations that it had made. They were signed while it was trusted, so they hold, and the other hubs need new tokens.
- The test of 300 used tokens with a lifetime of 1 s, which expire before any renewal can be used. It now uses an hour.
