# Bug 640: a rebuild took an order of 0.4.0 from its crew on every node

**Found by** reading `recoverRouting` after seed 665, and confirmed by `TestRecoveredCreationYieldsToAnIntactMigratedOne`.

**Cause.** A rebuild that loses the head and the header of a wide document derives a creation with the channels that every live leaf names, which may be none.
An unmoved document of 0.4.0 has a derived creation too. Both are final and have the time 0, so their channels decided, and the empty list sorts first.

**Fix.** The rebuild gives its assignments the highest time, so they rank last within their numbers. They are never taken for an unrecorded move of 0.1.0 or 0.2.0.
A new flag would have needed a bit in the encoding and another term in `compareRanks`.

**Left.** The only hub has no intact creation to yield to. It keeps the estimate, which shows the document to no former holder, until someone writes its channels.
The model therefore still accepts a derived creation after damage to a server.
