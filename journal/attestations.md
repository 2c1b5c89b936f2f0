# Healing a lost reassignment

## Problem

A server moves a document from crew 3 to crew 1, crew 1 receives and edits it, and the server loses its disk before
another server has the move. The survivors know the document only in crew 3, and refused crew 1's edits for ever. The
[fault test](fault-testing.md) reached this in random runs.

No rule over the two states can be safe. A thief sends the same thing: an id, and a history with its own channel in it.
So the pusher needs evidence that it cannot make itself, and that outlives the lost disk.

## Options

Only the last was built. The others lost on their properties.

| Option | Why not |
|---|---|
| Accept a state that shares a revision id with the stored one | Ids are content hashes, so the first revision of a templated order can be guessed. Pruning removes the overlap anyway |
| Accept a dot of a writer that is known to be lost | Every holder of any of its documents knows that writer id |
| A random secret in each document | Adds 16 bytes to every document, and a tablet keeps it after losing the grant |
| Withhold a move until a second server has it | No reassignment would arrive while a hub is down or a depot is cut off |
| Sign the history inside the replicated state | Every copy and every transfer would carry it, for ever |
| **Sign the history beside the transfer, and only when it may be needed** | Chosen |

An attestation states a fact that stays true, so it needs no expiry and no addressee. It is checked as if its signer had
pushed that history, so it gives nobody a right that the signer lacks. That matters for depots, which take an unknown
id for a new document and would attest a thief's claim.

Depots and tablets had no key. At first one was generated with each credential and travelled inside the token; see
[the device's key](#the-devices-key).

## Cost

`go test ./internal/auth -run '^$' -bench Attestation -count 3`, AMD EPYC: 38 to 39 us to sign, 86 to 88 us to verify,
282 bytes. Signing every transfer would add 46 ms to a catch-up of 1,200 documents (computed), so:

- A record has a local flag that its history has grown. Other documents need no attestation, unless they have a channel
  that the receiver may not write.
- Once a second node has the state, only a new holder of a flagged document gets one. The worst case is a new tablet
  whose 3,000 documents were all reassigned: 0.12 s of hub CPU, once (computed).
- A hub verifies only after it has refused a document, and then requests it again at once.

A wrong guess: a client was to omit attestations when its server is a hub. It sends its offline edits before the
server's `Hello` arrives, so it cannot know.

## A leak found on the way

Writing down the signer's rule showed a hole in the depot's own. `write = *` forbade moving a foreign document into the
depot's channels, but not into any other. A tablet could create a foreign id in its own channel at a depot that held
neither, and the hub then routed the real document to it. Now `*` adds no channel to a foreign document. A roaming
tablet's legitimate move still passes, under the tablet's own attestation.

Without adding a channel, the tablet could still overwrite any document in a channel that it may only write, such as its
depot's. A depot now takes an id for new only if it holds one of the document's channels or the client reads one.

## The device's key

The private key was a claim of the bearer token. Every server, proxy and log that saw one token could sign as the device, even
after that token had expired.

| Option | Why not |
|---|---|
| Append the key to the token, and strip it before sending | d3e9d77, curl and PouchDB send the whole string, so it is still sent, and the signature check fails |
| Deliver a second secret beside the token | Every program that passes only a token would silently lose its attestations |
| A certificate from the hub inside each attestation | d3e9d77 cannot verify it, and what was signed before the first contact with a hub stays invalid |
| **The device generates the key, and registers the public half in its credential's record** | Chosen |

At first any valid token could register another key, so that a device with a new disk needed no operator. The guess that this gave a
thief nothing was wrong: the key outlived the token's expiry, and eight registrations evicted the device's own. The first key is now
pinned, and a copy beside the token file covers the replaced disk. Proving possession of the old key would not have covered it.
Two hubs that accept different first keys concurrently keep both, since neither can tell which is the device's.

A wrong guess: that an attestation signed before the registration simply becomes valid later. A depot stored only those that it
could verify, so it threw them away, and the test of a replaced credential hung. It now also keeps the client's own.

Each link first had its own key, so a node with nine databases would evict one of its own from the eight that a record keeps. Links now share one.
A one-shot sync also waited 10 s for each silent server. It now waits 3 s in all, and the registration continues in the background.

## Left

- An attestation names the database, so it also holds in a later database with the same name.
