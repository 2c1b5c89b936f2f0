# Bug 2040: restored hubs wait for ever for a lost attachment

**Found by** seed 960011427 of the simulation, at b0c84377. **Open.** It is no regression: the test fails at dc4ce88c with the same message.

**How it shows.** An on-demand depot has pulled an order without its photo. The hubs then lose that revision and the photo: in the test both are restored, and in the seed one is, while the other restarts without it.
Ten minutes later both still answer 503, and wait "for another hub or for the uploads of 1 of its 1 depots". The depot lists the order as deferred with `seeking_content`.

**Cause.** The waits form a cycle. The hubs serve once the depot has uploaded. A hub accepts that upload without its content only once its peer has answered that it lacks the content too.
The peer answers `GET /{db}/_attachment` with 503 until it serves, which `combineFailures` rightly does not count as absence.

**Controls.** The test passes with one hub, with a depot that downloads every attachment, and with an override of the recovery on one hub.
The fleets of `internal/node` cannot show it, because their attachment server omits the readiness check.

**Not tried,** for lack of time before the release. A hub that only awaits witnesses could answer another hub's request for content.

**Test.** `TestRestoredHubsServeAlthoughAnAttachmentIsLost` is expected to fail. It uses the real HTTP API.
