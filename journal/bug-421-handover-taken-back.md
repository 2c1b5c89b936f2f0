# Bug 421: the author of a handover takes it back

**Problem.** The author of the current assignment may correct it without a read grant. A removal tells it the ids of later revisions, so a modified device
could extend the next crew's edit with a body of its own, and the server took that for a correction. Leaves record no credential.

## Options

| Option | Verdict |
|---|---|
| Allow a correction only directly on the move's revision | An honest move, edit, upload and correction would be a conflict |
| A bit that any other sender's edit sets | It fails open if the bit is lost, and a depot that relays the author's edit looks like another sender |
| Compare the writers of the dots | A device chooses its dots, and all HTTP writes share the server's writer |
| Record the leaves that the author has left | Chosen. A lost record fails closed, and only the rare edit after a handover writes one |

None of the first three was built.

## Decision

`Assignment.AuthorLeaves` is the sum of the leaves after a push by an author that does not read the channels. It advances only if it matched before that push,
so overwriting first and correcting afterwards fails too. A correction needs a match, besides the rules of bug 420.
The value joins by its maximum, and is outside the digest: it changes only with the tree, and a difference must not keep two nodes syncing. It takes about 9 bytes where it is set.

## Limits

- The author's own edit counts as another's if a device that is no holder, or a stock peer under another credential, uploads it. The correction is then a listed conflict.
- A hub that has not yet received the next crew's edit accepts a correction. That is a race between honest nodes too.
