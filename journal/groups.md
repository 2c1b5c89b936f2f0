# Groups

## Problem

On 0.4.0, moving a two-tablet crew took four tokens, four edited files, four restarts and 3,000 rewrites, which turned 30 offline edits into conflicts.
Grants were in the token, and channels and upstreams in each node's file.

## Decisions

**Where membership lives.** A record per member, always, would keep a signed statement for each of 400,000 devices in the memory of every depot, and a depot
that is cut off would refuse every new token. So the token names the groups at issue, and a `member:` record exists only for a device that has moved, or whose
channels its group's servers could not derive (own grants, or several groups).

**Servers' grants are derived.** The first sketch for gateways rewrote a gateway's grants with each assignment. That is a read-modify-write of a list of 10,000 channels,
and two hubs lose each other's updates. A group names its servers instead, and every node computes their channels from the same records.

**Former grants are the directory at an earlier time.** Each record keeps 8 former versions, and one traversal resolves any time. That covers a moved tablet,
a changed crew, a changed grandparent and a depot that loses a crew, without a write per member. The existing rule (until the first complete upload, at most 30 days) consumes the result.

**Upstreams travel in the upgrade's response.** A 421 redirect would make a server refuse a roaming tablet, and a fetch would add a round trip. The header has
about 50 bytes plus the URLs, and is absent for a credential without groups. A link writes to disk only when the URLs change.

**The configured upstreams stay as a last resort.** Otherwise one mistyped URL strands every member where no command reaches it.

## Wrong guess

The assignment's version was first the latest `UpdatedAt` among the member's own records. Seed 21 of the first 30 of `simulate -groups` failed: one hub moved the crew at 52 s, and the other,
separated, had moved the tablet to another crew earlier. After the merge the tablet's chain had only earlier times, so it ignored the correct assignment for good. The version is now
the directory's latest time, then the sum of all its records' times. The first part survives a restore that loses records; the second rises when a concurrent, earlier change arrives. 300 seeds pass.

## Not done

A device follows the grants of a stale server. Refusing such a server by version would stop all uploads after a restore that loses a move for good, which is worse than a quarantined edit.

## Cost to a catch-up

With one upstream, the upgrade's response grew from 265 to 336 bytes, and the token shrank from 392 to 340, since it names a group instead of channels. There is no further round trip. CPU was not measured.
