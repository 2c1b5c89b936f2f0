# Credentials that a cut-off depot can verify

## Problem

40,000 tablets need their own credentials. A depot must verify them with no hub in reach, 8,000 of them reconnect
within two minutes, and the hub's whole budget is 16 to 20 ms of CPU per catch-up. Any hub may issue or revoke while
partitioned from the other.

## Cost of verification

`taskset -c 7 go test ./internal/auth -run '^$' -bench . -count 3`, one core of an AMD EPYC that other jobs shared
(load average 11 to 19 on 32 cores), so these are upper bounds. The storm rows include `Bind`, which registers the
session for revocation.

| Operation | Three runs | Each | For 8,000 |
|---|---|---|---|
| Token, first use in a process (Ed25519, JSON) | 849, 876, 883 ms | 110 us | 0.88 s |
| Token, cached by SHA-256 | 53, 60, 60 ms | 7 us | 0.06 s |
| Password, already verified once (HMAC) | 1.0, 1.2, 1.5 us | 1.2 us | 0.01 s (computed) |
| Password hash (Argon2id, 19 MiB, 2 passes) | 40, 45, 75 ms | 45 ms | 360 s (computed) |
| Issue and record a token, in-memory file system | 336, 348, 359 ms | 44 us | 0.35 s |

A password hash per connection would cost more than twice the whole catch-up. A token costs 0.7% of the budget with a
cold cache, which is the realistic case after a hub restart. The cache gains 15 times by itself; it matters for stock
clients, which authenticate every request, and hardly for the storm. The storm was not run with authentication off,
because there is no such mode.

## Options

Only the first was built. The others lost on their properties, not on speed.

| Option | Why not |
|---|---|
| **Signed token with grants; replicated public keys and revocations** | Chosen |
| Random token, hash in a replicated table | A tablet enrolled after its depot lost contact cannot sync |
| HMAC token | Every depot could issue hub tokens |
| Client certificates | Do not pass a TLS-terminating proxy, and PouchDB cannot be given one |

## Decisions

**Revoke by enrolment time, not issue time.** The obvious rule, "tokens issued before T", fails with renewal: a stolen
tablet renews at a hub that has not yet seen the revocation and gets a later token. So a token carries the time of its
first issue, and renewal keeps it. A counter per name was rejected: a hub that revokes without having seen a reissue
writes the same number and revokes nothing. Times are taken as the maximum of the clock and the stored records, so
clock skew matters only between operations that were really concurrent.

**Withdraw access with a field, never a tombstone.** `_auth` is an ordinary multi-master database, in which a live
leaf beats a deleted one: a removed user would come back with any concurrent edit. Records are read by folding all
live leaves, and the withdrawal prevails. An unreadable revocation refuses that name.

**Publish the next key in advance.** With one key, every token issued after a rotation fails at a depot that is cut
off. Keeping keys in the store would have been less code, but backups would then contain them.

**Refresh on the request path.** A watcher alone leaves a window between "caught up on `_auth`" and "applied", in
which a restored hub accepts a revoked token. Each authentication compares two sequence numbers instead.

**Store the renewed token beside the link.** Replacing the link's token would restart its sessions, and the config
file would put the old one back at the next start. The stored token is used only while it is a renewal of the
configured one.

**Throttle without a lockout.** A limit per user lets anyone lock out the admin. Accepting the right password while
throttled makes the limit meaningless. The limit is per user and address, with exemptions that a guesser cannot earn.
A client with an outdated password retries it for ever, and on loopback would lock out everyone, so a repeated guess
counts once. Attempts on one user are serialized: 3,000 concurrent first logins compute one hash.

## Defects found by review and by `test/security`

| Defect | Fix |
|---|---|
| The reply to an offer described any document in a channel that the sender could write. Every tablet writes its depot's channel, so it could read the revision ids of 40,000 documents. | No basis without a read grant |
| A depot could not forward a roaming tablet's edit. Letting it write anything would have let a tablet create a foreign id at the depot and receive the real document. | Write anywhere, but never into an own channel from outside |
| A depot's bodies were not validated, so it could store invalid JSON on a hub | Only full access is trusted |
| A session that stopped reading could queue 64 decoded frames of 128 MiB, sent as a few KB each | 12 MiB per control frame, 64 MiB per session |
| A slow sender held the shared budget of large frames | Charged once the frame has arrived |
| Sequential oversized requests killed a hub capped at 1 GiB, and nothing bounded concurrent ones | Chunked buffers and a shared budget |
| 16 concurrent frames that expand to 128 MiB took the hub to 922 MiB resident | Budget halved to 256 MiB |
| An empty depot answered 401 before it had any key | 503 |
| A link sent its token unencrypted to an `http://` server off loopback | Such a link is refused |
| A node adopted its peer's codebook on an equal digest, which does not cover a leaf's channels. One revision id with different channels on two hubs leaked a codebook across audiences | The leaves' channels must match too |

One wrong guess: the memory test first ran all its checks against one process. `RLIMIT_DATA` counts address space that
the Go runtime has already released (752 MiB against a resident peak of 488 MiB after the HTTP checks), so later checks
failed at random, even with half the frame size (3 of 6 runs) or with `GOMEMLIMIT=400MiB` (1 of 6). Each check now has
its own process under the same cap. The HTTP and frame budgets are separate, so both attacks at once need more than 1 GiB.

## Logout and expired token files

A cookie was stateless, and worked after logout. A counter per user would end that user's sessions on every device.
Each cookie now has a session id, and the server stores the ended ones until they expire, at most 256 per name. The
cookie of a token was the token, which no logout can end; it now holds the claims without the signature.

Every token file expired after 90 days, because renewals lived only in the data directory. Rewriting the file was
built first and dropped: the docs promised not to, and it could race with an operator who installs a new credential.
The renewal goes to a second file, which is used only while it belongs to the configured credential.
