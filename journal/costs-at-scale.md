# Requests whose cost grew too fast

Each case ran against one hub process on a busy machine, so the figures are hub CPU where possible. A list gives every run.

| Case | Before | After |
|---|---|---|
| `open_revs` with `latest=true` names 2,000 pruned revisions of a document with 2,000 branches, s | 23.0 | 0.10, 0.08 |
| The slowest concurrent write to that document, s | 23.0 | 0.015, 0.018 |
| `_all_docs` of 40,000 granted documents in pages of 100, CPU s (an admin: 0.29-0.37) | 13.1 | 0.43, 0.30 |
| First sync of 40,000 documents through 2,000 channels, CPU relative to one channel | 8.7, 10.7 | 1.3, 1.5, 1.3 |
| A live edit, likewise | 5.7, 5.3 | 1.3, 1.3, 1.5 |

## `open_revs`

Each requested revision visited every leaf, under the document's lock. Of the pruned revisions only the lowest generation decides which leaves qualify, so one pass serves all. Retained inner revisions had the same loop; they now form a set that each path is compared with once.

## Listings under a grant

Pointers are in id order but cover the whole database. The channel index covers only the grant but is in sequence order, so each page loaded and sorted all of it. Options, of which only the last was built:

- Filter the pointers only: a crew's 3,000 documents would cost a scan of millions.
- A channel index in id order: one more key per channel in every write, and a migration.
- Read both alternately, 1,024 index entries for each 1,024 skipped pointers, and use whichever ends first. A dense grant never opens the index. The search trims its candidates to the first 4,096 ids, so memory does not grow with the grant.

A sparse grant still reads its index for each page, until a full pass over the pointers would be cheaper.

## Many channels

`Scan` merged each channel into the page by copying the page, which was half of the profile of a first sync. It now collects channels until they hold a page of entries, and sorts those once. For a live edit it sought all 2,000 channels. It now skips those whose last change, which the feed already tracked for the fsync wait, is not after the cursor. The first change serves the first sync and the second the live edit; they were not measured apart.

The depot's side is unchanged: with 2,000 channels it wrote 60-300 KB per live edit.

## Long grants

A grant of 2,000 channels made a token of 96 KB, which was refused, and one of 150 made a cookie that browsers drop. Compression was not built: random names
would not shrink enough. Servers already replicate the grants in the credential's record, so a token above 16 KiB now carries their SHA-256 and has 354 bytes (7f98106). The claim is then a
string, which makes older servers refuse the token instead of renewing it without grants. A cookie does the same above 3 KiB, but only if its server has the
record: the first version let a depot that was cut off accept a login and then refuse its cookie.

## `check`

It used a hub's block cache, and groups of decoded pointers that were meant to be as large. With 192 MiB for each, and the pointers kept encoded, on small documents and a busy machine:

| Documents | Peak RSS before, MiB | After | Seconds before | After |
|---|---|---|---|---|
| 1 million | 1,339 | 1,144 | 35 | 33 |
| 3 million | 3,901 | 1,475 | 134 | 184 |
| 6 million | 4,162 | 1,559 | 269 | 459 |

The smaller groups read each block more often.
