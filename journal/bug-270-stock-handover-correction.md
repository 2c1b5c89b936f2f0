# Bug 270: a stock device could not correct its handover

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** A PouchDB device handed an order to the wrong crew, synced, and corrected that. The only leaf named the right crew, and the wrong one kept the order.

**Cause.** A write by a credential that may no longer read the document routed nothing. Only a merge had the exception for a sender that has seen every edit.

**Attempts that failed.** A replicated revision that extended the only live leaf routed the document, and so let a former crew take back a dispatcher's move
([bug 283](bug-283-former-crew-computes-the-move.md)). Limited to a device's handover, it still did so for a dispatcher with a stock client. A server does not record which credential made a move.

**Test.** `TestStockDeviceCorrectsItsHandoverUntilAnotherEdit` is expected to fail.
