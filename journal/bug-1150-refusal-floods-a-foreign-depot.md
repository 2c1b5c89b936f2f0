# Bug 1150: one refusal sent all of a tablet's edited orders through a foreign depot

**Found by** a developer model, while tracing [the overload of the fault test](overloaded-fault-test.md).

**How it showed.** A tablet lists its home depot, another depot and a hub. After one refusal at home it tried the next server. That depot lacks its channel, so it made a pending record
of every order that the tablet had ever edited, although the home depot had just acknowledged them. In the fault test it went from 15 records to 241 in 11 s, and its own sync from 7 s to 51.

**Cause.** A round tried the servers in their order, whatever the earlier ones had achieved. A tablet [omits only downloads](pending-records.md#downloads-at-a-foreign-depot) at a foreign depot.

**Fix.** Once a server with every channel has taken what it could, a server whose `Hello` lacks a channel goes to the end of the round. It is still tried if no other can finish the sync, since it may be a forwarder.
Omitting acknowledged edits there was rejected on paper: the checkpoint would pass them, and the depot that took them may be gone later.

**Cost.** One more handshake with the postponed server.

**Tests.** `TestRefusalDoesNotSendUploadedEditsThroughAForeignDepot`, in which the depot stored 151 changes before, and `TestForeignDepotIsTriedAfterTheOtherServers`.
