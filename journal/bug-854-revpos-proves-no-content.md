# Bug 854: a client's revpos counted as proof of equal content

**Found by** a tester model that examined stock clients (`couchdb_pull_replaces_chosen_photo.py`, `superseded_revision_returns_other_photo.py`).

**Symptom.** A PouchDB client resolved a conflict with the losing leaf's photo. CouchDB's pull replaced that with the discarded one, and pushed it back. `?rev=` of the former winner returned the other photo.

**Cause.** PouchDB keeps the stub's old `revpos`. It was stored, and `atts_since` and reads of superseded revisions took it to mean that the parent had the same content.

**Fix.** The store compares the SHA-256 of each attachment of a replicated edit with that at its newest known ancestor, and raises a position that this contradicts to the new generation.
If that ancestor's content is unknown, it raises the position of content that another branch has. Every replicated write passes this one place: HTTP, pulls, imports and released records.

**Rejected.** Raising every position that cannot be proven. It changes the `revpos` of ordinary conflicts, in which one branch replaces a photo and the other keeps it,
so they would differ from CouchDB's and from those of an export.

**Left.** A false `revpos` stays if the node knows neither the ancestor's content nor a leaf with the chosen one. Stored positions are not corrected.

**Cost.** One lookup of the ancestor for a replicated edit that keeps an attachment.

**Test.** `TestRevisionPositionOfAClientProvesNoContent`.
