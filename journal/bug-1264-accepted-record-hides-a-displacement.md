# Bug 1264: an accepted record hides a displacement

**Found by** seed 5716 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md). Two partitioned hubs suffice.

**How it shows.** A depot forwards a tablet's push, and a hub merges it into a creation that later loses to an earlier one. The tablet counts its edit as uploaded, although only the quarantine has it, and uploads it again without end.

**Cause.** The depot's removal asks for the upload, so that the tablet gets the refusal. The depot then answered from its record, which a hub had accepted before the displacement.

**Fix.** The depot refuses that upload under the condition on which its removal asks for it.

**Left, and fixed later as [bug 1266](bug-1266-forwarded-creation-is-displaced.md).** A depot that has only forwarded the push, and has never held the losing creation, has no record of the displacement. Its tablet still counted the edit as uploaded.
Seed 812001065 found that, also on the commit before this fix. The tablet and the quarantine keep the edit. Two options failed on paper:

- The tablet uploads a creation again if its request by id gets no answer. It would repeat every forwarded creation in each sync with a cut-off depot.
- A hub excludes a displaced id from its reports, so that the depot keeps its record and uploads it again. No node could then drop the winning document before a release.

**Test.** `TestAuthorOfAForwardedEditLearnsThatItsCreationIsDisplaced`.
