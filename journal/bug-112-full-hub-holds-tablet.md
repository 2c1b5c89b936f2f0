# Bug 112: a full hub kept a tablet's photo, or blocked its downloads

**Found by** the tester model of the core, whose report and scripts are lost. This entry is reconstructed from the fix and its test; the report may have given it another of the numbers 112 to 118 and 121.

**Symptom.** An edit with a photo never reached the second hub while the first was full. With a text edit pending, the tablet got 2 of 12 documents from the full hub.

**Cause.** A deferral for lack of space was no reason to try another server, and a text edit that did not fit ended the session in both directions.

**Fix.** The server defers both under `CapabilitySpaceDeferrals`, and the client tries its next upstream.

**Test.** `TestTabletLeavesAFullHub` and `TestEditForAFullHubDoesNotBlockDownloads`.

**Cost.** A capability. A full hub still ends the session of an older tablet that sends a text edit.
