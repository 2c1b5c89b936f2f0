# Bug 226: the damage alarm for content that a node out of reach still had

**Found by** the simulation, in seeds 122002865, 122005873 and 122015339 at 845c539. Its checker allows missing content only after a fault has destroyed some.

**Symptom.** A server stored an edit without its attachment and raised the alarm, although nothing was lost. The alarm outlasted the arrival of the content.

| Cause | Fix | Test |
|---|---|---|
| The finding was recorded like a damaged file | It belongs to its missing marker, and ends with it. Other findings stay | `TestAlarmEndsWhenMissingContentArrives` |
| A depot took the hubs' refusal to show it a document for proof of absence | It raises the alarm only on an upstream's verdict. The hub that gets the edit judges for itself | `TestDepotThatMayNotReadADocumentRaisesNoAlarmForItsContent` |
| An on-demand depot never downloaded content for an upstream, even for another depot that could not get it (122015339) | It does so for an upstream that is no hub | `TestOnDemandDepotDownloadsContentForAnUpstreamDepot` |
| The 10 s of a search passed while the hub was cut off, and the first client to return got the verdict (122002865) | A search starts again, once, if nobody has asked for two minutes | `TestInterruptedSearchWaitsForAHolderThatReconnects`, `TestInterruptedSearchEndsInTheNextSync` |

The three seeds pass with the checker unchanged. An earlier attempt had eased it, which a review undid.

**Cost.** A manual link's second sync of an edit without content waits 10 s for each server that searches. The end of a finding rewrites `damage.json`.
Beyond 1,024 missing attachments, findings last until they are acknowledged.

**What no fix can change.** While the only holder stays out of reach, the hubs report the content as missing. They receive exactly what they would if its disk were lost,
so they could only keep silent about a real loss, or stall the edit, which was bug 10. A seed in which a tablet leaves a depot that stays cut off can therefore still fail the checker.
So can one in which a depot forwards a document that it may not read, such as 130008160: it must hold the leaf, may not get the content, and answers 503 until it has dropped the document. It raises no alarm.
`TestUnreachableHolderCausesNoAlarm` is expected to fail, and seed 134000797 shows that case.

**Attempt that failed.** Delaying the alarm for as long as a holder may be offline, 30 days, passes that test. The hub was then equally silent about a photo that was really gone
(`TestOfflineEditArrivesAfterItsAttachmentHasExpired`), during the weeks in which a backup could still have it. The change was not kept.

Seed 140000206 with `-unreliable`, at a511353, is reported as the depot's case again: it has its own creation of the id, and the hubs answer its request for the other leaf's photo with "not found".
Seed 141028648 at b746aff is that case too: a depot that may no longer read the order's channel holds one of its leaves, and the hub has the file but refuses the request.

**Fixed in 0.5.0.** See [omit only content that a hub holds](omit-only-uploaded-content.md).
