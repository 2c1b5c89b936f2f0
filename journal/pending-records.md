# Pending records

A push that a server cannot merge must reach the hubs with its attachments, survive backup and repair, and stay invisible to clients.

## Options

Only the last was built, so none has numbers.

| Representation | Objection |
|---|---|
| The pushed tree under another id | The id seeds the checksums of counters, and deleting the tree on one hub does not replicate |
| Staged items, as for stock revisions in 0.4.0 | They expire, and do not replicate |
| An envelope that a hub merges from a depot | The depot could omit its own name, and must read the hub's records to learn the verdict |
| An envelope that each receiver wraps again, except between hubs | Chosen. The verdict is the ordinary answer to an upload, and the replica reports tell when to delete it |

## Decisions

- A depot acknowledges what it only forwards, or every former crew's edit would look refused until the next sync. If a hub then refuses it,
  the depot requests the document from its sender again, and refuses that transfer.
- Later verdicts stay in memory. Two hubs with different knowledge would otherwise rewrite the reason in turn.
- An unlisted depot may forward an edit that moves nothing, which it could also make itself. The model's intersection of grants
  would quarantine every roaming tablet whose credential has no forwarder list.
- A credential without a write grant gets no record.

## Costs, not measured

A record takes one more round trip, for the whole state, and the fsyncs of one blob. A depot uploads its attachments even if the hub's document has them.

## Unfinished

- HTTP, CLI, console, the metric and the manual.
- Default forwarders from `fleet init`, and a CLI option. A credential record that is rebuilt from its token has none.
- The `assign` grant of depots while a hub recovers.
- A node's status lists its own records as `_pending/ID`, and `discard` does not take them. So a tablet's displaced creation is not listed under its document id.
- A depot's report does not exclude the document of a refused record until its sender has been refused too.
- A replay does not tell the 0.4.0 adapter that the push came from such a tablet.
- Concurrent merges can exceed the quota.
- No test covers stock pushes, displaced creations, chains of depots, revocation, former grants, backup or repair.
