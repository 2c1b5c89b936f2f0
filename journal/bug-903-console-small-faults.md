# Bug 903: smaller faults of the console

**Found by** a tester model in Chromium (find 4 of the console's findings).

| Symptom | Cause | Fix |
|---|---|---|
| A losing leaf's other attachments could not be opened | Only images were listed | Each has a link |
| "Keep my value" ended in `missing_stub` | It was offered for a photo that no leaf had | It is offered only if a live leaf has the digest |
| A text could not be saved once someone else had resolved | Resolve needed a conflict | It needs a live leaf |
| A logout erased the text of another tab; an expired login gave no reason | Every tab deleted its drafts | Other tabs keep theirs, and the login form says why it appears |
| "Accept changes" showed `not_found` | The leaf was superseded again | The message says so |
| No prefix with a leading space; `skip=-5`; "1 equal lines"; badge contrast of 4.2:1 | Trimming, no validation, no singular, light colours | Corrected; the contrast is at least 4.5:1 by calculation |

**Cost.** A draft outlasts a logout in another tab, until its own tab is closed.

**Tests.** `console_resolution.test.js` and `console_interruptions.test.js`. The singular and the colours have none.
