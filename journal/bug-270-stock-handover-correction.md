# Bug 270: a stock device could not correct its handover

**Found by** the tester of the HTTP API and stock clients.

**Symptom.** A PouchDB device handed an order to the wrong crew, synced, and corrected that. The only leaf named the right crew, and the wrong one kept the order.

**Cause.** A write by a credential that may no longer read the document routed nothing. Only a merge had the exception for a sender that has seen every edit.

**Fix.** A replicated revision that extends the only live leaf routes the document, if that leaf does and a device made the last reassignment.

**Test.** `TestStockDeviceCorrectsItsHandoverUntilAnotherEdit`.

**Cost.** Any former holder that computes the id of a device's handover can correct it. It must know the whole content of every revision since it lost the order.
