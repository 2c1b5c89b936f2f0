# Revocations that only a depot still holds

## Problem

After every hub is restored, tablets return their documents, but nothing returned a revocation: depots only pull `_auth`. A script showed a restored hub accepting a token that its depot refused. A depot is easier to steal than a hub, so it must remain unable to write `_auth`.

## Options

Only the last was built; the others lost on their properties.

| Option | Why not |
|---|---|
| Accept any revocation from a depot | One stolen depot locks out the fleet |
| Sign each record, and let depots push `_auth` | A signature covers a body, not the revision tree. A forged version vector or tombstone would erase a genuine revocation. |
| Depots send all signed revocations at each connection | About 190 bytes each: 7.6 MB per connection once 40,000 tokens have been replaced (computed) |
| **Signed withdrawals, compared by digest** | Chosen |

A withdrawal is a record id, a time and a hub's signature. It can only take access away, and merging takes the later time, so replaying or withholding one gains nothing. The hub sends 256 bucket digests (2.7 KB), and the depot returns the buckets that differ, in pages of 64. The exchange keeps no state, so it resumes by itself, and also repairs a hub that merely missed a revocation.

## Details

- A hub does not remove a user whose change it has only the withdrawal of. It may just be behind the other hub, and a removal prevails over any concurrent change. The older version is disabled instead.
- A depot keeps a lost removal as a leaf that no hub has, and that leaf would beat a re-created user for ever. Each user record now names the latest withdrawal that its writer knew.
- A revoked key's signatures are refused, so withdrawals of keys are sent last.
- A restored hub waits for its depots for 10 s at most. Waiting for all 300 would make one dead depot an outage. A depot that connects later still returns what it holds.

With the return disabled, 3 of 60 simulated fleets end with a hub that accepts a token that a depot knows to be revoked. With it, none of 600 does.

## After a repair

The copy of `_auth` in memory remembered the sequence that it had applied. A repair can lower the sequence, so later revocations fell below it and were never read. The copy is now read again whenever the store reopens. Withdrawals in memory never shrink, and a running hub writes them back, so it keeps its revocations even if every table is destroyed.

## Left open

A withdrawal cannot be verified if its key is newer than the backup. The hub logs the record, for the operator to repeat. Revocations by d3e9d77 have no signature until an upgraded hub starts and signs them.

## Found in review

A token is valid without its credential's record, but `--replace` revoked only if the record was active. After a restore, replacing a credential issued since the backup left the old token valid. A replacement now always writes a revocation.

## A replacement looks like a revocation

A depot returns the withdrawal of a replaced token, but not the record of its successor, so a restored hub listed the name as revoked
while the new token worked. A flag in the withdrawal would be refused by 0.2.0 as an unknown member, and could not cover a revocation
that is followed by a new credential. Rebuilding the record from a presented token leaves the listing wrong until the device connects.
So a hub signs a second withdrawal, `reissue:NAME`, with the successor's enrolment time. Earlier versions store and return it unread.
