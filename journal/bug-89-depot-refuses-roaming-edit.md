# Bug 89: a depot with another creation of an id refuses a roaming tablet's edit

**Found by** the tester model of mixed fleets; the manual stated it. **Open.**

**How it shows.** A crew has created the id of another crew's order through its depot, and the hub has refused that. The depot then refuses the real order from a roaming tablet.
The edit stays on the tablet and is listed as refused, until the tablet reaches a hub or the depot's creation is discarded.

**Cause.** A node has one state for each id.

**Rejected on paper.**

| Option | Why not |
|---|---|
| Merge the two | One crew reads the other's body on the depot, and the hub refuses the joined state with the edit in it |
| Replace the depot's creation | It is a confirmed write that no hub has |

**Not tried.** A second record for the forwarded state. The feed, offers, refusals, attestations and attachment references all name a document by its id alone.

**Test.** `TestDepotWithAnotherCreationAcceptsARoamingEdit` is expected to fail.

**Related.** In simulation seed 110006665 the order is reversed: a depot forwards a roaming tablet's creation, and then joined it with a reassignment that the hubs have lost.
The hub refused both. A depot now refuses a device's document while it forwards another creation of the id, so the device tries its next server:
`TestDepotJoinsNoClientsDocumentWithAForwardedCreation`. The simulation's defective device, whose leaves are creations, accepts that refusal.
