# Bug 41: a `PUT` whose body had a `_local` id lost its channels

**Found by** the tester model of the clients, who saved a `_local` draft under its final id. The document reached no crew.

**Cause.** The parser took the kind of document from the body's `_id` and skipped `channels`. The path's id replaced it only afterwards.

**Fix.** `PUT /{db}/{id}` parses the body as a replicable document whatever its `_id`.

**Test.** `TestPutIgnoresALocalIDInTheBody`.

**Cost.** None. A document that was stored this way gets its channels with its next edit.
