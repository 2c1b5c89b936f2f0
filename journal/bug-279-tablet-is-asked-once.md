# Bug 279: content stayed missing although a connected tablet had it

**Found by** the simulation, in seed 132007318.

**Cause.** A tablet that had answered that it lacked the content was not asked again in that session. It got the file later.

**Fix.** A server repeats the request each minute while a stored document lacks content, as it did for depots.

**Test.** `TestConnectedTabletSuppliesMissingContentThatItGetsLater`.

**Cost.** One small message a minute to each connected reader, for each missing attachment.
