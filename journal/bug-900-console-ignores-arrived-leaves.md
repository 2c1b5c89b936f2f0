# Bug 900: "Accept changes" ignored every arrived leaf but one

**Found by** a tester model in Chromium (find 1 of the console's findings).

**Symptom.** A tablet's edit arrived during a typed merge. After "Accept changes" and Resolve it was gone everywhere, with no question.

**Cause.** The rebase ran only if the chosen leaf was superseded, and merged one leaf. Resolve then deleted all others.

**Fix.** `rebaseDraft` merges every live leaf that was not reviewed. Only one successor of the chosen leaf is taken without a question.
The server keeps no superseded body, so the draft keeps those that the page has shown. Without a base, each difference is asked about.
A leaf whose ancestry is pruned is compared with all superseded leaves; a value that all of them had counts as seen.

**Option that lost.** Taking every leaf's uncontested changes without a question: a second leaf then replaces a value of the first unasked.

**Cost.** More questions for a new branch, and a larger draft. Over the storage quota the extra bodies are left out.

**Tests.** "a typed merge accounts for ..." in `console_resolution.test.js`, and 5,000 random histories in `console_rebase.test.js`.
