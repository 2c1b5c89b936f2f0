# Bug 201: an order that had arrived made every query of a new tablet fail

**Found by** the tester model of the embedded API. The fix of [bug 32](bug-32-recovery-without-documents.md) caused it.

**Symptom.** A new tablet resumed its paused photos, and lost the network before the last one. Offline, the orders that had arrived gave `ErrNotReady`, and so did each query that met one.

**Cause.** An id left the unrecovered set only when every transfer of a pull had ended.

**Fix.** The set records the highest sequence of its documents, and a tablet serves any later state.

**Test.** `TestTabletServesAnUnrecoveredDocumentOnceItHasArrived`.

**Cost.** None. No attempt failed.
