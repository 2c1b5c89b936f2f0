# A tablet that awaits a catch-up

## Problem

A tablet whose first sync was cut after 1 MB of 2.7 MB answered 503 to everything, its own write included, until it reached a server again. So did one with a single damaged block. For a crew, that can be three weeks.

## Decision

The check moved from the request to the document. A `store.Guard` on the handle refuses a document if the loss may have touched its id and its sequence is not above the point of the loss. Every read and write of both APIs passes through a handle, so no endpoint has its own rule. A first sync has lost nothing, so there only absence is uncertain.

Creation is always allowed, although the id may exist elsewhere: the result is an explicit conflict, as for any offline creation. The HTTP test found a creation that reads first, `PUT` of an attachment without a revision.

| Option for listings | Why not |
|---|---|
| Return what is held | An app takes the short list for the day's work |
| Leave doubtful rows out of the feed | If the document turns out to be current, it never changes again, and the reader has passed it |
| **Refuse what claims to be complete; serve live feeds up to a doubtful row** | Chosen |

## An old disk that reaches nobody

Nothing inside the directory can tell, but a file's change time cannot be copied. The inode number was rejected: a file system reuses it after the old directory is deleted, and FAT has none that lasts. `chmod -R` and `chown -R` also set the change time, so Linux uses the creation time where the file system has one.

The evidence says "copied", not "old". A tablet that was provisioned from an image, or moved to a new card, looks the same.

| Reaction | Cost |
|---|---|
| Treat it as restored | A migrated tablet that is offline cannot open any work order |
| **Refuse only to call a document absent** | An old copy can show an older revision of a document that it holds. An edit of it becomes a conflict. |

The copy also dates the rollback. When a server later proves it, the edits made since stay readable. Without that evidence only those since the last start do. A snapshot of the volume keeps change times, and remains undetectable offline.
