# Bugs 146 to 149: placeholder revisions lost photos and made conflicts

**Found by** the tester model of the photo fixes, in 3e91db0, the first fix of bugs 10 and 11.

| Bug | Symptom | Test |
|---|---|---|
| 146 | After both hubs were restored, the photo's last holder got a confirmed removal, and deleted it | `TestFormerReaderSuppliesMissingContentBeforeItDrops` |
| 147 | A depot or tablet of 0.3.0 pulled the placeholder, and deleted the last copy | `TestReleaseSuppliesMissingContent` |
| 148 | A placeholder revived a deleted order, or conflicted with the holder's edit | `TestMissingContentCausesNoConflict` |
| 149 | A holder without a write grant restored the photo in a revision that stayed refused | `TestReadOnlyHolderSuppliesMissingContent` |

**Cause.** A server recorded "this content is missing" as an edit. To every other rule that was a user's removal of the attachment: the document was whole, the file was garbage, and the revision competed with real ones.

**Fix.** Nodes write no revision. The leaf is stored as it was written, and its reference gets a durable local *missing marker*. That puts the document among the damaged ones, which reports exclude and whose
content is requested from present and former readers. A node that fetches the content from a server with a marker gets a marker too, and repeats the request with a backoff of up to a minute.

Files are shared by digest, so such a reference could open another crew's photo. The leaf therefore carries `RequiresProof`, one bit of the encoded `revpos`, outside the id and the digest.
For it, every node requires the bytes as content of that document. A marked reference leaves no retention or lease. `TestMissingContentIsNotTakenFromAnotherDocument` covers hubs and both kinds of depot.

**The simulation** no longer knows revisions that no client wrote. Content may be missing at the end only after a server's disk was lost or damaged, or after 30 days, and only if no node has it for that document.
A lost tablet, a full disk or a short jump of the clock excused it before. The budget check exempts the files of such a document, as the report does.
The same faults must explain every missing content and its alarm during the run, which fails in the seeds that meet [bug 226](bug-226-alarm-for-unreachable-content.md).
A read is excused only for the attachment that is missing, and a retained file counts as a holder.

**Cost.** While content is missing, ordinary nodes of earlier releases and stock peers do not get that document, `export` fails, and the document is neither dropped nor evicted.
It counts toward the 4,096 damaged documents that stop all drops. Earlier releases show a `revpos` above 2^53. Each node that lacks the content sends one request a minute.

**Options that lost,** by reasoning. A placeholder under the same revision id avoids 148 and 149, but not 147. Refusing a reference whose file another document has would show whether a digest is stored.
Giving stock peers the revision without the attachment would make them delete their copy.

Earlier releases ignore `RequiresProof`, which caused [bug 180](bug-180-old-node-supplies-foreign-photo.md).
