# Bug 46: status claimed too much

**Found by** the tester models of mixed fleets and of the documented limits.

**Symptom.** The author of a hidden edit reported `uploaded` while the hub refused it. A successful sync left moved orders visible. `last_complete` was 12 s later than writes that had not arrived.

**Cause.** A depot told only the clients that it knew to hold a document, and a hub's acknowledgement from before its restore outranked the notice. A session requested at most 256 stale states. Frames were dated by their arrival.

**Fix.** A client that may write a refused document gets the hash of its id. A new relayed refusal holds until a hub acknowledges again. Every stale state is requested. A server dates its frames with `SendTime`. A first version sent the ids, which would have listed a channel to clients that may not read it.

**Test.** `TestAuthorLearnsOfTheRefusalOfAHiddenEdit`, `TestOneSyncRemovesEveryStaleDocument` and `TestLastCompleteIsNotAheadOfDelayedWrites`.

**Cost.** Two capabilities, at most one small frame a second, and a scan of the client's ids for each notice with hashes.

**Truncated hashes.** A tablet gets at most 4,096 hashes, or 1,024 in a resumed session, and missed a refusal beyond them. The notice now says that it omits some, and the
client then counts each of its own hidden edits as pending. Requesting those documents would be exact, but might use up every short connection.
Test: `TestHiddenEditStaysPendingBehindATruncatedNotice`. Cost: an accepted hidden edit is pending too, while the depot has that many refusals.

**Left.** `last_complete` can be ahead by a second and the link's latency.
