# Bug 751: a starting hub judged records without its credentials

The fixture of format 5 listed its pending record with the reason "this hub knows no credentials" in one of a few runs.

`node.Open` starts the reviews, and the server sets the authenticator later. A review in between refused every record that has a sender, also a tombstone that only awaits
its document. The next review corrected that, at least 100 ms later, when the hub was already serving.

A review without an authority now leaves such a record as it is. It still removes one that the document covers. Delaying all reviews would have kept those
on a hub that never gets an authenticator.
