# Bug 1264: an accepted record hides a displacement

**Found by** seed 5716 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md). Two partitioned hubs suffice.

**How it shows.** A depot forwards a tablet's push, and a hub merges it into a creation that later loses to an earlier one. The tablet counts its edit as uploaded, although only the quarantine has it, and uploads it again without end.

**Cause.** The depot's removal asks for the upload, so that the tablet gets the refusal. The depot then answered from its record, which a hub had accepted before the displacement.

**Fix.** The depot refuses that upload under the condition on which its removal asks for it.

**Not covered.** A depot that has only forwarded the push, and has never held the losing creation, has no record of the displacement. That was not tried.

**Test.** `TestAuthorOfAForwardedEditLearnsThatItsCreationIsDisplaced`.
