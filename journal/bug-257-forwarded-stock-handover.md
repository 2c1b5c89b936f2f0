# Bug 257: a stock handover through a former depot routed nothing

**Found by** the tester model of the HTTP API and stock clients. The fix of bug 14 had exposed it.

**Symptom.** A PouchDB device handed an order back to its former crew at that crew's depot. The hub had one leaf with the former crew's channel, and the other crew kept the order.

**Cause.** A hub follows a sender that may not read the document if that sender has seen every edit. It judged that by the version vector, which a stock device does not carry.

**Attempt that failed.** The hub took a depot's path through the only live leaf as the same proof. A former crew can compute that leaf's id, and took the order back
([bug 283](bug-283-former-crew-computes-the-move.md)), so the rule was removed. The revision is stored, and the crew that held the order keeps it.

**Not tried.** The depot could ask the hub whether the device reads the order now, and attest the answer.

**Test.** `TestStockHandoverThroughAFormerDepotRoutes` is expected to fail.
