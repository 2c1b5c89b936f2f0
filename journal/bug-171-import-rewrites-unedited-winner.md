# Bug 171: `import` rewrote an unedited winner, which then outranked its later edit

**Found by** the tester model of the operator's tools, who edited only the losing line of a conflict while a tablet completed the winner.
The import made a third leaf with the winner's old content, and that won.

**Cause.** The fix of bug 16 kept a winner by giving it new revisions, also if it was unedited. Such a copy is concurrent with every real edit of the winner.

**Fix.** Only a line that counts as edited gets new revisions. If an edited loser would outrank an unedited live winner, `import` writes nothing,
names both lines and exits with 2. The user edits both, or removes the winner's line.

**Attempts.** All rejected on paper. Looking for a descendant in the database misses an offline tablet's edit. Letting the loser win is bug 16.
A tombstone for the loser, with the edit as a sibling of lower rank, is a deletion that nobody made.

**Tests.** `TestEditedImportNeverRewritesAnUneditedWinner`. The second import of `TestEditedImportKeepsEveryWinner` required the copy, so it now edits the winners too.

**Cost.** Such a file is refused. Release 0.3.0 imported it and changed the winner.
