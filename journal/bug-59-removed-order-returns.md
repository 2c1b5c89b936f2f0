# Bug 59: a depot showed a removed order again

**Found by** the tester models of access control and of mixed fleets.

**How it showed.** A former crew's offline edit made a cut-off depot serve an order that it had removed. Creating the id of a hidden order showed each crew the other's body.

**Cause.** `StaysRemoved` read the removal's register through the pushed state's channels, which lack the new one. A write on a hidden state always made it visible.

**Fix.** A pushed state returns a document only if it includes the removal and has a later assignment. On a depot, a write on a hidden state stays hidden, and so does a
stock device's upload for a dropped one. All are uploaded, and the upstream decides.

**Tests.** `internal/store/hidden_test.go`. `TestStalePushDoesNotMakeARemovedDocumentVisible` and the test of an inflated counter expected the visibility that is this bug; they
now require that the edit stays hidden and reaches the hub.

**Cost.** A creation over a hidden order is acknowledged, and then reads as missing on that depot, as it does once the hub has overruled it. A return by a 0.2.0 node, or one that
lacks an edit of the removal, shows only when the depot reaches its upstream.
