# Bug 95: the console erased a typed merge, or could not resolve a legal conflict

**Found by** the tester model of the console, in Chromium.

| Symptom | Fix |
|---|---|
| Discard erased typed text | It asks first |
| A photo retaken during a merge gave `missing_stub`, or lost its name | Accepting the changes moves the text to the new leaf and its attachments |
| A body of 3.4 MB was sent indented, and got 413 | It is sent without white space |
| An invalid filter removed the search box | The error appears beside it |
| A duplicate member read "invalid UTF-8 JSON" | The console names it |

**Test.** `TestConsoleResolution`.

**Left.** Leaves with more than 1,000 attachments between them can be resolved only by discarding some: those that the body does not list.
A revision above the limit could not be edited or sent to older nodes, and a resolution in several parts is a new operation.
A limit of 4,000 was tried. A tablet then acknowledged a resolution with 1,002 attachments, which its hub of 0.3.0 refused, so the edit was stranded. Two leaves can also exceed any higher limit.
`TestResolutionOfLeavesWithMoreAttachmentsThanOneRevisionHolds` is expected to fail.

**No fix in 0.5.0.** Exempting resolutions from the limit was checked against the source of 0.4.0, whose tablets keep syncing. Its `validateEdit` and its parser refuse every write with over 1,000 attachments,
stubs included, so such a tablet could no longer edit the resolved order. A higher limit moves the case and does not end it. The refusal is immediate, names the count and changes nothing, so it is a stated limit.
