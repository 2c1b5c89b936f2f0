# Bug 822: a narrowed credential read a later order of its former channel

**Found by** a tester model: `narrowed_credential_reads_later_order.py`.

**Symptom.** A device that went from `crew-1` and `crew-2` to `crew-2` pushed a root revision with the id of a later order of `crew-1`. The order moved to `crew-2`, and the device read it.

**Cause.** Under its former grants the device was a holder, and a holder may move a document without having seen it, because it could read it anyway. A former holder cannot.

**Fix.** A former grant makes a document readable to a device only if the push replaces every live leaf without a stub, as an author's correction must.
Where history is kept, it also must not be able to learn revision ids, because it could then read the replaced revision. Any other such move waits in the quarantine.

**Rejected.** Refusing every such move would strand the plain handover that a tablet made offline before it was narrowed. A comparison with the time of the replacement needs a time for each edit, which is not stored.

**Cost.** That handover is refused, and kept, if the dispatcher has edited the order meanwhile.

**Test.** `TestFormerGrantMovesOnlyADocumentWhoseContentTheSenderHas`.
