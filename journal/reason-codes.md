# Codes for refusals and rejections

**Problem.** Thirteen conditions in five packages searched error text, and the quarantine added another. A forbidden document whose id contained
"disk is full" counted as pending. Removing quoted text fixed that instance, but every new message had to quote what users choose.

**Options.**

- A new field in each message. `Deferral` is an element of four lists, so that needs four trailers of parallel codes, behind trailers that are already optional.
- A marker byte and a code at the start of the text field. This was chosen: one function encodes it for acknowledgements, notices, chunks and checkpoints.
  It costs 2 bytes per deferred document, and nothing in a catch-up without one.

A peer of 0.4.0 would show those bytes and misread the text, so `connection.encodeFrame` omits the codes until the peer has announced `CapabilityVersion5`.
`protocol.ClassifyLegacyReason` has that release's texts as literals, and runs only when a text without a code is decoded, also from a checkpoint or a ledger.
A test checks that the texts which main sends still mean the same to it.

Over HTTP the code is a header, so that error bodies keep CouchDB's two members. `remote.classifyLegacyReason` serves responses without it.
