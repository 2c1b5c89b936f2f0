# A way out for refused work

## Problem

A state merges whole, and its channel history only grows. So one mistyped channel, corrected a second later, blocked every later
edit and the deletion. A tablet that moved to another crew could not upload what it had written for the old one. And nothing
could take a refused edit off a device, which was then never caught up again.

## A superseded channel

Only the last option was built. The others lost on their properties.

| Option | Why not |
|---|---|
| The tablet refuses the write | It knows its grants only from a token, and a grant may be given later |
| The server accepts the channel into the history | The history grants access: that channel's holders could overwrite the document |
| The tablet forgets a channel that it never sent | It cannot know whether an interrupted push arrived, and older tablets stay blocked |
| **The server omits the channel, and the tablet adopts the shorter history** | Chosen |

The history is in the digest, so without the adoption the two would differ for ever. A node adopts only if the states differ in
nothing else. Its feed keeps the omitted channel, so that its own clients there still hear of a removal.

Omission is the last resort, after the attestations are verified. Otherwise it would erase a real reassignment that the hub has
lost. Two near misses:

- Omitting every channel that the pusher may not add would let a depot delete a foreign document: a tablet claims the id in its own
  channel and deletes it, and the claim, which the hub refuses, is then superseded. Only channels outside `write` are omitted.
- A document that was created in the mistyped channel and deleted has no channel left. Stored so, its id would be foreign to
  everybody, its author included. It gets one of the pusher's own channels, which the pusher could have written anyway.

## A replaced credential

A server cannot tell when an edit was made.

| Option | Why not |
|---|---|
| The old token stays valid for pushes | Replacing a leaked token would no longer revoke it |
| The new token lists the old grants | Up to twice the size against a limit of 16 KiB, and an older hub's renewal drops the claim |
| The device marks the edits from before the new token | One more offline edit of the same document blocks the earlier ones |
| **The record in `_auth` lists them, until the first complete upload or for 30 days** | Chosen |

The former grants are tried alone, never in union with the current ones. A union would let the device move any order of the old crew
into the new one, and so read it. They are looked up after a refusal, and once per session to end them.

Each server ends them for itself, because a depot cannot write `_auth`. That also lets a second hub accept the edits again if the
first has lost them.

## Discarding

Removing only the refused leaf would keep its dot in the summary. That summary would cover the leaf's parent, which is still a leaf
upstream, and the leaf itself wherever it had been copied. So the whole state goes, the writer id is replaced as for a drop, and the
upstream's state is fetched again.

Over HTTP the server cannot know that an export reached a disk. The export therefore ends with the state's digest, which the
discard requires. A truncated export has none, and an edit in between changes it.

At first only the depot's stub announced its discard. That worked for a foreign id, the one case tested. Otherwise the hub's state
replaced the stub at once, and a tablet merged it without a change: it kept the edit, reported that it was caught up, and could not
discard it. So the depot now keeps the discarded summary, and answers a basis that has one of its edits with that summary. A tablet
that only pulled the state discards it too. Any other lists it as set aside, because it may hold edits that nobody has exported.

A list of refusals can be truncated. A discard then accepts any state that the server has answered, since it returns one that it stored.

## Other instances of the mistyped channel

Review found two. The channel was also in the history that a roaming tablet attests, so the hub ignored the whole attestation and
refused the corrected move. It now leaves out the channels that the signer may not write; the signer could have signed that subset.
And a device that reads none of the channels that it writes had no channel for the tombstone.

## Whose tombstone

Giving a tombstone one of the pusher's channels assumed that the pusher wrote it. Three kinds of sender only carry one: a depot with a
narrow write grant, a device that reads more than it writes, and a device that has lost a grant. In each case another crew read the
tombstone and came to own its id. Nothing in a state names its author, since writer ids are random.

| Option | Outcome |
|---|---|
| Reroute only for a device | Fixes the depot alone |
| Reroute only an empty body | Still reveals the id and takes it from its crew |
| The sender marks what it pulled | Exact, but needs a capability, and older tablets would keep leaking. Not built |
| **Reroute only if the sender cannot have received it** | Chosen: it is a device, it does not read the channel, and this server would hold the document if it existed |

So a depot refuses the tombstone of a new, mistyped document, and the tablet takes it to a hub. One case remains: a hub that lacks a
tombstone, after a restore or while it lags, and gets it from a device that has since lost the grant and its former grants.
