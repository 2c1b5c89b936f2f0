# Omit only content that a hub holds

**Problem.** An on-demand tablet took a leaf from a depot that was cut off, and carried it to a hub without the photo. The hub cannot tell an unreachable holder from a lost one,
so it raised the alarm ([226](bug-226-alarm-for-unreachable-content.md), [318](bug-318-search-omits-second-creator.md)). No rule on the hub can fix that, so the leaf must not travel without its content.

**Decision.** A depot marks each new reference until a hub has acknowledged its change (`store/unuploaded.go`), and lists the marked digests beside a transfer. The client fetches those before it merges.

| Option | Result |
|---|---|
| A bit in the leaf, like `RequiresProof` | Rejected by reasoning: it could never be cleared |
| One flag for a state that no hub has | Rejected by reasoning: each edit through a depot would download all photos of its order |
| Merge first, and download in the background | Rejected by reasoning: the tablet may leave in between |
| Mark references, and always send the content | Rejected by reasoning: a connected client hears of a photo before the hub has acknowledged it, so it would download every new photo |
| The same, but the depot holds the `Fetch` until the marker is 3 s old, and answers that a hub has the content | Kept. `TestOnDemandTabletOmitsNewContentWhileTheUplinkWorks` |

**Cost.** A depot writes and deletes one key for each new reference. A marked document reaches on-demand clients and depots by offer and request instead of a delta, and an on-demand client after the hub's
acknowledgement or 3 s. Other tablets, and documents without a marker, get the same bytes as before. During an outage, on-demand clients download the depot's new photos.

**The other bugs of this group**

| Bug | Change | Why not the first design |
|---|---|---|
| 226, a depot that only forwards | Its marker records that no hub confirmed the absence. It answers "not downloaded", and its status counts nothing | An upstream marker would let the digest open another document's file |
| 306 | A depot asks the hubs for content that is damaged on its client. Hubs now always record the former channels of an attachment, one key for each at a reassignment | Forwarding the leaf without content would turn a photo that only its author had into an alarm, while the author can still replace it |
| 10 | Hubs retain for 90 days, and free nothing early | A token with a longer lifetime, or a device that enrolls again, can still return later. Its edit then arrives with a missing attachment and the alarm |
| 234 | The reference log is compacted into a snapshot instead of being cut, and the first snapshot follows the first on-demand node | A file of owners beside each attachment doubles the inodes, and a reassignment would rewrite one for each photo |

The simulation's checker still permits missing content once the hubs' retention has passed, because its wall clock jumps by a year and its tokens do not expire.
