# Audit of caps

**Problem.** Several bugs were a constant past which the product answered differently, or began again without progress. Past any bound, the result must be the same
by a path that keeps its progress, or a quick refusal that [limits.md](../docs/limits.md) states.

**Method.** A developer model listed the 1,135 named numeric constants of the product at a3e647b6, from its syntax trees. 326 are aliases, tags, sizes of fields or estimates, and are omitted.
A temporary build logged each of the 784 comparisons with a constant when it came out on the far side, and the 1,993 tests of `internal`, the root package, `test/e2e`, `test/security`,
`test/docs` and `test/format` ran on it, one per process. Most constants that no test had passed were then read where they are used, as was each `context.WithTimeout`, and the likeliest were run on real processes.

**Result.** One run failed: [bug 1280](bug-1280-exchange-times-out-without-progress.md), a timeout around work that grows with the fleet. The [leads](leads-at-the-limits.md) were missing caps.
limits.md lacked the refusals of groups, forwarders and counts, and the bound on former grants. It said that a query has no time limit.

**Open, from reading only.**

- `import` splits a document with over 10,000 leaves or 64 MiB between requests, as cli.md states. That can bring back the fault of a sync during an import.
  Without a sync, a tester model imported two documents of 10,500 leaves, one resolved and one moved by a losing leaf. Their trees and channels equalled the source's.
- Three timeouts cover a request that is repeated whole: a page of device reports (10 s), a report with up to 4,096 exclusions (11 s), and the handover of a shard (5 s).
  On a link that is too slow for them, the device list, evictions or the move wait. No answer changes.

**Not covered.** Literals without a name, such as the windows of fetches and the profiles of `store/kv/tuning.go`, and the console's JavaScript.

## Runs

Each used real processes, once.

1. Each value through the HTTP API, and one more. A query with 1,225 intervals and two counts were compared with the input. 4,971 documents, one with an attachment of 9 MiB, were exported and imported with equal leaves.
2. A tablet with 135,000 documents caught up, and roamed to the other hub, with edits on both sides. Its leaves equalled the hub's. Roaming took 0.9 MB.
3. A tablet with history on uploaded 34,000 edits of 17,000 documents, dropped them, got them back and edited them again. Each had exactly the expected leaf, and three sampled histories were whole on both hubs.
4. The restore of bug 1280.
5. A hub caught up on 72,000 orders with an attachment each, in 185 s. Whether its queue reached the cap was not observed.
6. A tester model moved one order 1,100 times on each of a hub, a depot and a tablet, all cut off. The depot refused the 1,024th move and the tablet the 1,025th. All nodes then converged.

## The table

The column of the fleet is an estimate for 40,000 tablets, 300 depots and 12 million orders. The kinds of evidence, strongest first:

| Evidence | Meaning | Constants |
|---|---|---|
| A test, or a run | It reaches or passes the value. For a logged test, nobody has checked that its assertions concern the cap | 140 |
| Named by a test | The test uses the constant. The log cannot see a timer or a `min` | 30 |
| Read only | A comparison with it was read, and nothing passes it | 82 |
| Declaration only | Judged by its name, value and comment | 66 |
| The same, in the grouped rows at the end | 54 timeouts, 178 intervals and 253 sizes. A test passes 139 of them | 485 |
| Another bug | Its file has the evidence | 6 |

| Constant | Past it | Does the fleet reach it? | Evidence |
|---|---|---|---|
| `auth.MaxBatchSize` 50_000 | Refused at once, with the limit in the message | No | Run 1 |
| `auth.maxForwarders` 64 | Refused at once, with the limit in the message | No | Run 1 |
| `auth.maxGroupsPerMember` 32 | Refused at once, with the limit in the message | No | Run 1 |
| `auth.MaxAssignedUpstreams` 8 | Refused at once, with the limit in the message | No | Run 1 |
| `auth.maxUpstreamBytes` 256 | Refused at once, with the limit in the message | No | Run 1 |
| `auth.MaxNameBytes` 128 | Refused at once, with the limit in the message | No | Run 1 |
| `auth.MaxLifetime` 730 days | Refused at once, with the limit in the message | No | Run 1 |
| `auth.MaxPasswordBytes` 1024 | Refused at once, with the limit in the message | No | Run 1 |
| `document.MaxChannelBytes` 250 | Refused at once, with the limit in the message | No | TestLimitsUnderAMemoryCap; Run 1 |
| `document.MaxAttachmentNameBytes` 1024 | Refused at once, with the limit in the message | No | Run 1 |
| `document.MaxContentTypeBytes` 255 | Refused at once, with the limit in the message | No | Run 1 |
| `httpapi.maxConflictPageLength` 10_000 | Refused at once, with the limit in the message | No | Run 1 |
| `httpapi.maxUUIDCount` 1000 | Refused at once, with the limit in the message | No | Run 1 |
| `index.MaxFieldCount` 16 | Refused at once, with the limit in the message | No | Run 1 |
| `query.maxProjectedNameCount` 1024 | Refused at once, with the limit in the message | No | Run 1 |
| `revtree.MaxPathLength` 100_000 | Refused at once, with the limit in the message | No | TestLimitsUnderAMemoryCap; Run 1 |
| `store/queries.MaxIndexCount` 64 | Refused at once, with the limit in the message | No | Run 1 |
| `query.maxCountBytes` 32 Mi | 400 `too_many_groups` | A count by order or customer | Run 1 |
| `httpapi.maxQuorum` 2 | 202 | No | TestWriteWithAQuorumSurvivesTheLossOfItsHub; Run 1 |
| `index.maxIntervalCount` 1024 | The index scan is wider, and the selector filters it | With two long `$in` lists | Run 1 |
| `cli.exportPageLength` 1000 | The next page, batch or request follows | Yes | TestExportWritesEveryDocumentOnceDespiteLostAttachments; Run 1 |
| `cli.exportBatchBytes` 256 Ki | The next page, batch or request follows | Yes | TestExportWritesEveryDocumentOnceDespiteLostAttachments; Run 1 |
| `cli.maxInlineBytes` 8 Mi | The next page, batch or request follows | Yes | TestImportSendsALargeDocumentAsMultipart; Run 1 |
| `store/queries.cancellationInterval` 1 << 12 | The next page, batch or request follows | Yes | Run 1 |
| `protocol.MaxManifestEntries` 1 << 17 | Offers and whole ids replace hints, manifests and references | No: a tablet has 3,000 documents | Run 2 |
| `replicate.maxKnownDigests` 1 << 17 | Offers and whole ids replace hints, manifests and references | No: a tablet has 3,000 documents | Run 2 |
| `store.MaxReferencedDocuments` 1 << 16 | Offers and whole ids replace hints, manifests and references | No: a tablet has 3,000 documents | Run 2 |
| `store.maxScannedCount` 1 << 14 | The next page or batch follows | Yes, between hubs | Run 3 |
| `store.maxBatchKeyCount` 4096 | The next page or batch follows | Yes, between hubs | Run 3 |
| `store.maxWriterOverrides` 1 << 14 | The database draws a new writer id | A depot, after years | Run 3 |
| `node.exchangeTimeout` 30 s | **Bug 1280, fixed.** It bounded a whole exchange, which began again without progress. Now one request fails, and is repeated once | Yes | TestExchangeOutlastsItsRequestTimeoutAndItsConnections; run 4 |
| `auth.pageBytes` 12 Ki | The next request follows | Yes | Run 4 |
| `store/queries.PageBytes` 2 Mi | **Bug 1281, fixed.** The next page follows. Now 256 KiB | Yes | TestQueryPagesComeFromOneSnapshot |
| `auth.maxGrantBytes` 256 Ki | Bug 788 | Variant with customer channels | See that bug |
| `protocol.MaxChannels` 16384 | Bug 788 | Variant with customer channels | See that bug |
| `protocol.MaxDeferred` 1 << 17 | Bug 792 | A full hub | See that bug |
| `replicate.maxDeferred` protocol.MaxDeferred | Bug 792 | A full hub | See that bug |
| `couchclient.maxResponseBytes` 64 Mi | Bug 793 | No | See that bug |
| `protocol.MaxExclusions` 4096 | Bug 120 | No | See that bug |
| `revtree.maxNarrowLeaves` 16 | Bugs 6 and 737: a wide document has another layout | Aged documents | TestLeafChannels |
| `revtree.maxNarrowVersionVectorEntries` 128 | Bugs 6 and 737: a wide document has another layout | Aged documents | TestVersionVectorLimit |
| `store.maxPushBytes` 512 Mi | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Read only |
| `store.maxPendingSenders` 8 | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Read only |
| `store.MaxPendingRecords` 1000 | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Named by TestDeviceKeepsTheEditsBeyondItsPendingQuota |
| `store.MaxPendingBytes` 4 Gi | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Read only |
| `store.serverQuotaFactor` 16 | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Declaration only |
| `store.maxRecordBodyBytes` maxInlinePushBytes + 64<<10 | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Read only |
| `store.maxForwardedTombstones` serverQuotaFactor * MaxPendingRecords | Refused, and the sender keeps the edit. Bug 1161 reaches the count | Rarely | Declaration only |
| `replicate.defaultQueuedDownloads` maxDeferred / 2 | Further offers wait | A hub that catches up | Run 5 |
| `replicate.maxQueuedStateBytes` store.MaxStagedBytes / 2 | Further offers wait | A hub that catches up | Read only |
| `replicate.maxQueuedRetries` protocol.MaxPageOffers | Further offers wait | A hub that catches up | TestRefusedIDsOfOneDeviceTakeBoundedMemory |
| `auth.maxEnrollmentBytes` 256 Ki | Refused at once, with the limit in the message | No | Read only |
| `auth.MaxExchangeBytes` (maxFormerGrants + 2) * maxGrantBytes | Refused at once, with the limit in the message | No | Declaration only |
| `auth.MaxRefusedExchangeBytes` 64 Ki | Refused at once, with the limit in the message | No | Declaration only |
| `auth.maxProviderLead` 1 h | Refused at once, with the limit in the message | No | TestRevocationAllowsForTheClockOfAProvider |
| `auth.maxProviderUserBytes` 255 | Refused at once, with the limit in the message | No | Read only |
| `auth.MinPasswordBytes` 8 | Refused at once, with the limit in the message | No | TestBurstOfFirstLoginsComputesOneHash |
| `auth/provider.maxResponseBytes` 256 Ki | Refused at once, with the limit in the message | No | Declaration only |
| `blob.MaxLength` 1 Gi | Refused at once, with the limit in the message | No | TestUploadRefusesWrongContent |
| `cli.maxDeviceListBytes` 16 Mi | Refused at once, with the limit in the message | No | Read only |
| `cli.maxHeaderLine` 20 | Refused at once, with the limit in the message | No | Declaration only |
| `cli.maxInputDocumentBytes` 60 Mi | Refused at once, with the limit in the message | No | Read only |
| `cli.maxRecordArguments` 1 Mi | Refused at once, with the limit in the message | No | Declaration only |
| `config.maxTextFileBytes` 1 Mi | Refused at once, with the limit in the message | No | Read only |
| `config.maxMiB` 1 << 24 | Refused at once, with the limit in the message | No | Read only |
| `document.MaxBodyBytes` 8_000_000 | Refused at once, with the limit in the message | No | TestMergeBeyondTheBodyLimitIsNotPlanned |
| `document.MaxDepth` 256 | Refused at once, with the limit in the message | No | TestDepthErrorNamesTheLimit |
| `document.MaxIDBytes` 2048 | Refused at once, with the limit in the message | No | TestParseRejectsInvalidInput |
| `document.MaxChannelCount` 256 | Refused at once, with the limit in the message | No | TestParseRejectsInvalidInput |
| `document.MaxAttachmentCount` 1000 | Refused at once, with the limit in the message | No | TestResolutionOfLeavesWithMoreAttachmentsThanOneRevisionHolds |
| `document.MaxAttachmentBytes` 1 Gi | Refused at once, with the limit in the message | No | TestOversizedRequestIsRefusedBeforeItsBody |
| `dump.MaxDocumentBytes` 1536 Mi | Refused at once, with the limit in the message | No | TestEndlessDocumentIsRefused |
| `dump.maxWrapperDepth` 3 | Refused at once, with the limit in the message | No | TestInvalidInputIsRefusedWithItsLine |
| `fieldmerge.MaxPolicyBytes` 64 Ki | Refused at once, with the limit in the message | No | TestInvalidPolicyIsRefusedWithItsReason |
| `fieldmerge.MaxHistoryDays` 3650 | Refused at once, with the limit in the message | No | TestInvalidPolicyIsRefusedWithItsReason |
| `httpapi.maxBulkItemCount` 4_000_000 | Refused at once, with the limit in the message | No | TestBulkLimitCountsBodiesNotBufferCapacity |
| `httpapi.maxFindRequestBytes` 2 * selector.MaxBytes | Refused at once, with the limit in the message | No | Declaration only |
| `httpapi.maxQuotedNameBytes` 6*document.MaxAttachmentNameBytes + 2 | Refused at once, with the limit in the message | No | Read only |
| `httpapi.maxEmptyBodyBytes` 64 Ki | Refused at once, with the limit in the message | No | Declaration only |
| `httpapi.MaxDocumentRequestBytes` 128 Mi | Refused at once, with the limit in the message | No | TestLimitsUnderAMemoryCap |
| `httpapi.MaxBulkDocumentBytes` 90 Mi | Refused at once, with the limit in the message | No | Declaration only |
| `httpapi.MaxStreamedRequestBytes` 4 Gi | Refused at once, with the limit in the message | No | Declaration only |
| `httpapi.MaxQueryRequestBytes` 16 Mi | Refused at once, with the limit in the message | No | Named by TestCompressedRequests |
| `httpapi.MaxBatchLength` 100_000 | Refused at once, with the limit in the message | No | TestInvalidRequestsChangeNothing |
| `httpapi.maxLoginRequestBytes` 2 * auth.MaxTokenBytes | Refused at once, with the limit in the message | No | Declaration only |
| `index.maxFieldKeyBytes` 1 Mi | Refused at once, with the limit in the message | No | TestSortIsRefusedOnlyForValuesThatDifferBeyondTheKeyLimit |
| `protocol.MaxFilterIDs` 1 Mi | Refused at once, with the limit in the message | No | Read only |
| `replicate.maxTransferBytes` protocol.MaxMessageBytes - 4<<20 | Refused at once, with the limit in the message | No | Read only |
| `revtree.MaxGeneration` 1<<53 - 1 | Refused at once, with the limit in the message | No | TestTombstoneThatCannotBeReplacedKeepsNoBody |
| `revtree.MaxHashLength` 128 | Refused at once, with the limit in the message | No | TestParseRevisionIDRejectsMalformedText |
| `revtree.MaxLeaves` 50_000 | Refused at once, with the limit in the message | No | Named by TestLeafLimitRefusesWritesButNotMerges |
| `revtree.MaxVersionVectorEntries` 100_000 | Refused at once, with the limit in the message | No | Named by TestFullDocumentRefusesOnlyTheCredentialThatFilledIt |
| `revtree.MaxChannelHistory` 4096 | Refused at once, with the limit in the message | No | Named by TestFullDocumentRefusesOnlyTheCredentialThatFilledIt |
| `revtree.MaxMetadataBytes` 8 Mi | Refused at once, with the limit in the message | No | Named by TestFullDocumentRefusesOnlyTheCredentialThatFilledIt |
| `revtree.MergeLimitFactor` 16 | Refused at once, with the limit in the message | No | Named by TestMaxSizeCannotExceedCeiling |
| `revtree.ceilingFactor` MergeLimitFactor - 1 | Refused at once, with the limit in the message | No | Named by TestMaxSizeCannotExceedCeiling |
| `revtree.MaxAssignmentNumber` 1<<(2*reservedCounterBits) - 1 | Refused at once, with the limit in the message | No | Named by TestFormerHolderRegainsNothingByItsRegister |
| `routing.MaxNumber` 1<<53 - 1 | Refused at once, with the limit in the message | No | TestDecodeStateRejectsBrokenInvariants |
| `routing.MaxAssignments` 1024 | Refused at once, with the limit in the message | No | TestDecodeStateRejectsBrokenInvariants |
| `routing.MaxCreations` 64 | Refused at once, with the limit in the message | No | Read only |
| `routing.MaxHistory` 4096 | Refused at once, with the limit in the message | No | Read only |
| `routing.MaxChannelReferences` 1 << 16 | Refused at once, with the limit in the message | No | TestDecodeStateRejectsBrokenInvariants |
| `selector.maxPatternBytes` 16 Ki | Refused at once, with the limit in the message | No | TestParseLimitsExpansion |
| `selector.maxCompiledBytes` 16 Mi | Refused at once, with the limit in the message | No | TestParseLimitsExpansion |
| `selector.MaxBytes` 1 Mi | Refused at once, with the limit in the message | No | TestParseRejectsInvalidSelectors |
| `selector.MaxDepth` 64 | Refused at once, with the limit in the message | No | TestParseRejectsInvalidSelectors |
| `server.maxHeaderBytes` 256 Ki | Refused at once, with the limit in the message | No | Declaration only |
| `shard.MaxCount` 256 | Refused at once, with the limit in the message | No | TestInvalidMapsAreRefused |
| `store.maxUnconfirmedBackupCount` 16 | Refused at once, with the limit in the message | No | Declaration only |
| `store.MaxRevsLimit` revtree.MaxPathLength | Refused at once, with the limit in the message | No | TestErrorsNameTheKeyAndNoSecret |
| `store.maxDatabaseNameLength` 238 | Refused at once, with the limit in the message | No | TestCatalog |
| `store.writeLimitFactor` 1 | Refused at once, with the limit in the message | No | Declaration only |
| `store.quotaDivisor` 64 | Refused at once, with the limit in the message | No | Declaration only |
| `store/backup.maxFieldBytes` 1 << 31 | Refused at once, with the limit in the message | No | Read only |
| `auth.MaxFailedLogins` 10 | Refused with 429 or 503 until the load falls | No | Named by TestClientAddress |
| `auth.FailedLoginInterval` 10 s | Refused with 429 or 503 until the load falls | No | Named by TestFailedLoginLimitDoesNotLockOutTheUser |
| `auth.distributedFactor` 100 | Refused with 429 or 503 until the load falls | No | Named by TestDistributedGuessingDoesNotThrottleKnownAddresses |
| `httpapi.DefaultRequestMemoryBytes` 256 Mi | Refused with 429 or 503 until the load falls | No | Declaration only |
| `httpapi.unbudgetedBytes` 256 Ki | Refused with 429 or 503 until the load falls | No | Named by TestLargeRequestsShareOneMemoryBudget |
| `httpapi.MaxScheduledRequests` 256 | Refused with 429 or 503 until the load falls | No | TestOnlyTheCredentialAtItsRequestLimitIsRefused |
| `node.maxCredentialSessions` 32 | Refused with 429 or 503 until the load falls | No | Read only |
| `replicate.maxCredentialStandbys` 32 | Refused with 429 or 503 until the load falls | No | TestStandbyPastTheLimitOrWithAnotherMessageIsClosed |
| `server.spareConnections` 128 | Refused with 429 or 503 until the load falls | No | TestFullServerClosesOldestAnonymousConnection |
| `server.reserveDivisor` 10 | Refused with 429 or 503 until the load falls | No | Declaration only |
| `server.shareDivisor` 8 | Refused with 429 or 503 until the load falls | No | TestLimitsUnderAMemoryCap |
| `handover.tcpHeadStart` 10 ms | TCP is used | In the storm | Named by TestDialVerifiesTheCertificateOnBothTransports |
| `handover.maxQUICLag` 500 ms | TCP is used | In the storm | Declaration only |
| `handover.suspensionDuration` 5 min | TCP is used | In the storm | Declaration only |
| `handover.MaxSessionCount` 1024 | TCP is used | In the storm | Named by TestDialUsesTCPWithoutQUIC |
| `handover.packetBytes` 1350 | TCP is used | In the storm | Declaration only |
| `handover.uplinkTimeout` 3 s | TCP is used | In the storm | Declaration only |
| `server.maxWaitingCountForQUIC` 16 | TCP is used | In the storm | TestQUICIsRefusedNearTheLimitAndInABurst |
| `delta.maxBlockCopyCount` fullCopyCount + revtree.MaxWindowLeaves*maxRunCount | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `delta.maxCopyBytes` 1 Gi | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `delta.maxInheritedBytes` maxLeafCount*maxRunCount*16 + 4096 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `node.maxReplyBytes` 128 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `node.maxReportBytes` 16 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `node.maxRetentionPageBytes` 16 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.maxAttestations` 4 * MaxPageOffers | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.MaxResentEntries` 8 * MaxPageOffers | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.maxUnuploadedBlobs` 1 << 22 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.MaxPageOffers` 2048 | The message is malformed, and the session ends. Senders split or truncate below it | No | TestMalformedPushedPagesEndTheSession |
| `protocol.MaxBuckets` 1 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.MaxFetchRevisions` 1 << 14 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.maxTextBytes` 8192 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `protocol.StreamCount` 8 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `protocol.MaxMessageBytes` 128 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Named by TestOversizedFramesAreRefusedWithoutAllocating |
| `protocol.MaxControlBytes` 12 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `protocol.MaxHistoryItems` 1 << 15 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.MaxSamples` 8 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.maxRelayPathLength` 256 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `protocol.MaxSegmentedBytes` 2 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | TestEndlessBatchIsRefused |
| `replicate.mailboxCapacity` 384 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `replicate.maxBucketLength` 8 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `replicate.maxQueuedBytes` 64 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | TestLimitsUnderAMemoryCap |
| `revtree.maxValidCounter` maxCounter / 2 | The message is malformed, and the session ends. Senders split or truncate below it | No | TestInflatedCounterOutweighsOtherDots |
| `revtree.maxTransferFingerprints` 1 Mi | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `revtree.maxRangeCount` 64 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `revtree.MaxLeafChannels` 1024 | The message is malformed, and the session ends. Senders split or truncate below it | No | TestRefusedMutationChangesNothing |
| `revtree.MaxAttachments` 10_000 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `revtree.MaxTextLength` 4096 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `revtree.maxCounter` 1 << 62 | The message is malformed, and the session ends. Senders split or truncate below it | No | Read only |
| `routing.DecodeLimitFactor` 16 | The message is malformed, and the session ends. Senders split or truncate below it | No | Named by TestDecodeStateRejectsBrokenInvariants |
| `routing.maxTextBytes` 4096 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `routing.maxDeletions` 800_000 | The message is malformed, and the session ends. Senders split or truncate below it | No | Declaration only |
| `auth.FormerGrantLifetime` 30 days | The oldest former grant ends, and an edit that needs it is refused or quarantined. The device keeps it | With over 8 changes while a tablet is away | TestReplacementKeepsFormerGrantsForALimitedTime |
| `auth.maxFormerGrants` 8 | The oldest former grant ends, and an edit that needs it is refused or quarantined. The device keeps it | With over 8 changes while a tablet is away | Read only |
| `auth/groups.MaxFormerVersions` 8 | The oldest former grant ends, and an edit that needs it is refused or quarantined. The device keeps it | With over 8 changes while a tablet is away | Read only |
| `auth/groups.maxExaminedChanges` 64 | The oldest former grant ends, and an edit that needs it is refused or quarantined. The device keeps it | With over 8 changes while a tablet is away | Read only |
| `auth.maxTokenFormerGrantBytes` 2 Ki | A digest stands for the grants | Depots | Declaration only |
| `auth.MaxTokenBytes` 16 Ki | A digest stands for the grants | Depots | TestAlteredTokensAreRefused |
| `auth.maxCookieTokenBytes` 3 Ki | A digest stands for the grants | Depots | TestLongGrantsFitATokenAndACookie |
| `auth.SessionLifetime` 12 h | The credential or certificate expires | Yes, unless renewed | TestSessionCookieLifetime |
| `auth.DefaultLifetime` 90 days | The credential or certificate expires | Yes, unless renewed | Named by TestEmptyHubThatHasIssuedTokensAcceptsNoRevokedOne |
| `certificate.authorityLifetime` 10 * 365 days | The credential or certificate expires | Yes, unless renewed | Declaration only |
| `certificate.serverLifetime` 824 days | The credential or certificate expires | Yes, unless renewed | Declaration only |
| `node.assignGrantLifetime` 7 days | The credential or certificate expires | Yes, unless renewed | TestManyRefusalsOnADepotStopNoOtherDropOrEviction |
| `auth.maxLogoutCount` 256 | Older sessions of that user end too | No | TestLogoutsOfOneNameAreBounded |
| `revhistory.maxBaseDepth` 8 | The ancestor is unknown, so the conflict stays. `_history` omits older records | No: 13,500 records in 45 days | Read only |
| `revhistory.maxBaseCount` 256 | The ancestor is unknown, so the conflict stays. `_history` omits older records | No: 13,500 records in 45 days | Read only |
| `revhistory.maxEmptyMergeCount` 8 | The ancestor is unknown, so the conflict stays. `_history` omits older records | No: 13,500 records in 45 days | TestMergesEqualThoseOnTheUnprunedGraphAndTerminate |
| `store.maxGraphRecordCount` 50_000 | The ancestor is unknown, so the conflict stays. `_history` omits older records | No: 13,500 records in 45 days | Read only |
| `store.maxGraphBytes` 64 Mi | The ancestor is unknown, so the conflict stays. `_history` omits older records | No: 13,500 records in 45 days | Read only |
| `store.maxOfferBytes` 64 Mi | The oldest offers count as not made, as limits.md states | No | TestOfferCacheIsBoundedAndReleased |
| `store.maxCredentialOfferBytes` 32 Mi | The oldest offers count as not made, as limits.md states | No | TestOffersOfAnotherCredentialEvictNoResolution |
| `store.splitOfferSlotCount` 64 | The oldest offers count as not made, as limits.md states | No | Declaration only |
| `store.maxSplitOfferRevisions` 4096 | The oldest offers count as not made, as limits.md states | No | Read only |
| `couchclient.maxFailureCount` 1000 | The rest are counted, and listed later | With mass refusals | TestFailuresBeyondTheListAreRetried |
| `node.maxNoticeListBytes` 8 Ki | The rest are counted, and listed later | With mass refusals | TestManyRefusalsAreNotReportedToAnotherCrew |
| `protocol.MaxReportedDeferred` 256 | The rest are counted, and listed later | With mass refusals | TestRefusalsPastTheListLimit |
| `protocol.MaxStoredDeferred` 4096 | The rest are counted, and listed later | With mass refusals | TestManyRefusalsAreNotReportedToAnotherCrew |
| `protocol.MaxListedRefusals` 4096 | The rest are counted, and listed later | With mass refusals | Named by TestDiscardOfARefusalBeyondTheListedOnes |
| `replicate.maxRefusalBytes` 4 Mi | The rest are counted, and listed later | With mass refusals | TestRefusedIDsOfOneDeviceTakeBoundedMemory |
| `store.maxProblemCount` 1000 | The rest are counted, and listed later | With mass refusals | Read only |
| `store.maxDamageEventCount` 20 | The rest are counted, and listed later | With mass refusals | Declaration only |
| `store.maxMissingFindingCount` 1024 | The rest are counted, and listed later | With mass refusals | Read only |
| `protocol.MaxUnrecoveredHashes` 1024 | Every document counts as affected, so more get 503 until the node has caught up | After wide damage | TestEmptyTabletDeniesNoDocumentThatItsServerCannotList |
| `store.maxUnmergedDocuments` 1 << 14 | Every document counts as affected, so more get 503 until the node has caught up | After wide damage | Read only |
| `store/repair.maxDamagedIDCount` 10_000 | Every document counts as affected, so more get 503 until the node has caught up | After wide damage | Read only |
| `protocol.MaxEpochs` 64 | Older epochs are joined or omitted, and a position in them is not trusted | After 64 restarts | TestOnlyAProofOfANewLossStartsTheAssignGrants |
| `store.maxEpochCount` 64 | Older epochs are joined or omitted, and a position in them is not trusted | After 64 restarts | TestOfflineStartsWithoutWritesKeepTheEpochOfTheLastWrite |
| `feedposition.maxForeignParts` 63 | The feed repeats changes, and skips none | A consumer of over 63 servers | Read only |
| `revtree.MaxExportedFingerprintBytes` 2 Mi | The path is shortened, as limits.md states | `revs_limit`: yes | Declaration only |
| `revtree.maxJoinedPathBytes` 64 Mi | The path is shortened, as limits.md states | `revs_limit`: yes | Named by TestShortPathsDoNotExpandWithoutBound |
| `revtree.maxStoredPathBytes` 2 * maxJoinedPathBytes | The path is shortened, as limits.md states | `revs_limit`: yes | Named by TestPathBytesAreBounded |
| `revtree.DefaultRevsLimit` 1000 | The path is shortened, as limits.md states | `revs_limit`: yes | Named by TestPathFragmentsJoinInAnyOrder |
| `revtree.DefaultMaxPathBytes` 36 Mi | The path is shortened, as limits.md states | `revs_limit`: yes | Read only |
| `revtree.maxScannedLeaves` 256 | Only the winner's path continues a tombstone's | Aged documents | Read only |
| `store.minDocumentBlocks` 256 | Fingerprints expire, so a very old revision may return as a conflict | No: three weeks | TestFingerprintsExpireOnlyWhenOldInBothTimeAndGenerations |
| `store.fingerprintRetention` 90 days | Fingerprints expire, so a very old revision may return as a conflict | No: three weeks | TestFingerprintsExpireOnlyWhenOldInBothTimeAndGenerations |
| `store.maxRemovalQueries` 4096 | The id is not queried until the next refusal | No | Read only |
| `replicate.maxRemovalRepeats` 8 | The session stops repeating that removal. The client's own request gets it | No | Read only |
| `store.maxFirstSyncCount` 1 << 16 | The table is emptied. An entry matters only between two overlapping first syncs | After 65,536 first syncs of one process | Read only |
| `node/devices.maxTableRows` 2_000_000 | Further devices are not listed | No | Read only |
| `store.maxCount` 16 | A resolution whose winner was refused is recognized by the first 16; a removal is confirmed later | No | Read only |
| `store.maxCount` 4096 | A resolution whose winner was refused is recognized by the first 16; a removal is confirmed later | No | Read only |
| `httpapi.maxMissingCheckpoints` 1 << 16 | The audit of a stock checkpoint ends, and the write is accepted | No | Read only |
| `httpapi.checkpointAuditDuration` 10 min | The audit of a stock checkpoint ends, and the write is accepted | No | Read only |
| `httpapi.maxAuditedSessions` 32 | The audit of a stock checkpoint ends, and the write is accepted | No | Read only |
| `httpapi.maxListedLeafCount` 1 << 16 | CouchDB's pull may end with `missing_doc`, and is repeated | No | Read only |
| `httpapi.listedLeafLifetime` 10 min | CouchDB's pull may end with `missing_doc`, and is repeated | No | TestCouchDBReplicatorCanFetchASoleLeafAfterAConcurrentMove |
| `codebook.maxBodyBytes` 16 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Declaration only |
| `delta.maxReferenceBytes` 4 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `delta.maxEntryCount` 1024 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `delta.fullCopyCount` 1 << 16 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `delta.fullStateBytes` 1 Mi | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestRoamingOnShortConnectionsKeepsItsHint |
| `delta.maxSharedWriterCount` 4096 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestBlocksShareTheirWritersUpToALimit |
| `delta.maxLeafCount` 16 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestWideDocumentHasNoEntryForReceiverThatCannotUseIt |
| `delta.maxDotCount` 128 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `delta.MaxExpandedBytes` 8 * fullStateBytes | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `delta.maxWastedWork` 4 * maxWork | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Named by TestFailingSearchesUseUpTheBudget |
| `delta.maxDerivedBodyBytes` 256 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestHubGetsTheFingerprintsOfATabletsLargeDocument |
| `delta.maxMatchCount` maxRunCount / 2 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Declaration only |
| `delta.maxWork` 1 << 28 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Declaration only |
| `delta.maxRunCount` 4096 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `delta.maxMarkCount` 8 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestWideDocumentIsSentAsDeltaThroughDepotAndRestarts |
| `delta.maxWindowDotCount` 96 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Declaration only |
| `delta.maxWindowBodyBytes` 256 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `index.maxPrefixBytes` 4 Mi | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestComputeIntervalsLimitsCopiesOfLongKeys |
| `index.MaxStoredKeyBytes` 2048 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestComputeIntervalsLimitsCopiesOfLongKeys |
| `protocol.MaxEdits` 1024 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestDeferredDocumentThatNoLongerMatchesIsNotCopied |
| `protocol.MaxSources` 4 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestSamplesChangeNoSelectedPosition |
| `replicate.maxListBytes` 1 Mi | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestLimitsUnderAMemoryCap |
| `replicate.maxSampleIDBytes` 128 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestRefusedIDsOfOneDeviceTakeBoundedMemory |
| `replicate.maxProposedCursors` 64 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestChannelListLargerThanAConnection |
| `replicate.maxHaveSetBytes` 2560 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `replicate.maxRetainedTransferBytes` 32 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestLargeDocumentIsStagedAcrossSessions |
| `replicate.maxStaleHaveSets` 3 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestRefusalsPastTheListLimit |
| `replicate/transport.maxPrefaceBytes` 4 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `replicate/transport.maxEarlyDataBytes` 2 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestEarlyDataArrivesExactlyIfConfirmed |
| `revtree.minUndoRecords` 1024 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestLeafLimitRefusesWritesButNotMerges |
| `revtree.sketchCellCount` sketchTableCount * sketchTableCells | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `revtree.MaxWindowLeaves` 64 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestWideConflictMergesOnlyInTheBackgroundAfterTheDelay |
| `revtree.maxWindowLiveLeaves` 8 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestBlobsOfWideDocumentAreCollected |
| `store.maxSearchedReferences` 16 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Declaration only |
| `store.maxTabletDeltaBytes` 2 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Read only |
| `store.maxRecentCommitCount` 64 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestTakenPagesEqualScans |
| `store.maxRecentRecordBytes` 8 Ki | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestRestoredDepotBecomesReadyWhileALargeCredentialKeepsChanging |
| `store.maxQueuedSequences` 256 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestMoveOfALargeChannelStartsFromARecentCheckpoint |
| `store.maxMatchCount` 8 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | Declaration only |
| `store/layout.MaxEntryChannelBytes` 512 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestScanWithLongChannelHistory |
| `store/queries.maxIndexChannelBytes` 128 | The whole value travels or is read, in place of a delta, hint or cached copy | Some | TestIndexIsBuiltDuringWrites |
| `auth.tokenCacheSize` 1 << 16 | An entry is evicted, and computed or read again | No | Declaration only |
| `auth.limiterCacheSize` 1 << 15 | An entry is evicted, and computed or read again | No | Declaration only |
| `node/devices.maxCachedDevices` 1 << 16 | An entry is evicted, and computed or read again | No | Declaration only |
| `replicate.heldStagedTransferFrameCount` 256 | An entry is evicted, and computed or read again | No | Declaration only |
| `revhistory.maxCachedBytes` 32 Mi | An entry is evicted, and computed or read again | No | Read only |
| `store.maxSearchCount` 4096 | An entry is evicted, and computed or read again | No | TestMergedSearchMakesRoomInAFullTable |
| `store.maxServedStateCount` 4096 | An entry is evicted, and computed or read again | No | TestLeasesOfOnePeerAreBounded |
| `store.maxCheckCacheBytes` 192 Mi | An entry is evicted, and computed or read again | No | Declaration only |
| `httpapi.maxBufferedLeafBytes` 1 Mi | The content is spooled to disk, or waits | With large documents | TestLeavesLargerThanTheBufferAreAllSent |
| `httpapi.maxSpoolMemoryBytes` 4 Mi | The content is spooled to disk, or waits | With large documents | TestShardedWritesGenerateIDsAndCarryLargeAttachments |
| `replicate.largeFrameBudget` 2 * protocol.MaxMessageBytes | The content is spooled to disk, or waits | With large documents | Declaration only |
| `replicate.arrivingFrameBudget` 64 Mi | The content is spooled to disk, or waits | With large documents | Named by TestLargeFrameIsSpooledOnlyBeyondTheBudget |
| `replicate.maxUnstoredBytes` 512 Ki | The content is spooled to disk, or waits | With large documents | TestLargeDocumentIsStagedAcrossSessions |
| `store.maxInlinePushBytes` 32 Ki | The content is spooled to disk, or waits | With large documents | TestEditAfterALostAssignmentIsQuarantinedUntilItsRelease |
| `node/adhoc.relayLifetime` 7 days | The oldest staged or leased content is transferred again | No | Read only |
| `replicate.checkpointLifetimeDays` 90 | The oldest staged or leased content is transferred again | No | Named by TestCheckpointsOfUnusedFiltersExpire |
| `store.downloadLeaseTimeout` 30 days | The oldest staged or leased content is transferred again | No | Named by TestCollectionTouchesOnlyTheChangedFile |
| `store.serveLeaseTimeout` 10 min | The oldest staged or leased content is transferred again | No | TestPartialDownloadOfReplacedAttachmentIsDiscarded |
| `store.MaxStagedBytes` 512 Mi | The oldest staged or leased content is transferred again | No | TestStagedItemIsNotEvictedWhileItIsSent |
| `store.stagedLifetime` 30 days | The oldest staged or leased content is transferred again | No | TestCompactReclaimsSpace |
| `cli.defaultHistoryDays` 45 | The content or record is deleted | No: three weeks | Declaration only |
| `store.AttachmentRetention` 90 days | The content or record is deleted | No: three weeks | TestMatchExtendsARetentionWithoutAnUpload |
| `store.depotRetention` 30 days | The content or record is deleted | No: three weeks | Named by TestGatewayRetainsAttachmentsAsLongAsAHub |
| `store.awaitedDocumentTimeout` 30 days | The content or record is deleted | No: three weeks | Read only |
| `store.SnapshotTimeout` 30 min | The response is closed, or a count fails | No | Named by TestSnapshotClosesOnReleaseTimeoutAndShutdown |
| `httpapi.quorumTimeout` 5 s | 202. A depot asks about 32 ids in each round trip, so thousands of ids always get it | No | Read only |
| `node.maxReplicatedIDs` 32 | 202. A depot asks about 32 ids in each round trip, so thousands of ids always get it | No | Read only |
| `node.handoverTimeout` 5 s | The shard is unsealed, and the move is tried again from the changes since. Its few round trips must fit | No | Read only |
| `node.relayedPageLength` 200 | The request is repeated whole. A page of device reports needs 48 kbit/s | No | Read only |
| `node.renewalTimeout` 10 s | The request is repeated whole. A page of device reports needs 48 kbit/s | No | Read only |
| `store/kv.maxDescriptorWait` 1 min | The store fails with 503, and reopens | On a fault | Read only |
| `store/kv.StallTimeout` 20 s | The store fails with 503, and reopens | On a fault | TestDeletionThatBlocksWritesFailsTheEngine |
| `auth.maxShardMapAttempts` 10 | The operation fails with its last error, and a later one continues | On a fault | Declaration only |
| `blob.maxEmptyResponseCount` 4 | The operation fails with its last error, and a later one continues | On a fault | TestObjectThatTheServerCannotReadIsDamaged |
| `cli.maxRetryCount` 20 | The operation fails with its last error, and a later one continues | On a fault | Read only |
| `couchclient.maxAttemptCount` 2 | The operation fails with its last error, and a later one continues | On a fault | TestPushFailsWhileAShardLacksItsQuorum |
| `couchclient.maxAttemptCount` 5 | The operation fails with its last error, and a later one continues | On a fault | TestPushFailsWhileAShardLacksItsQuorum |
| `node.maxRetentionPageFailures` 10 | The operation fails with its last error, and a later one continues | On a fault | Read only |
| `node/readiness.maxResetRetries` 3 | The operation fails with its last error, and a later one continues | On a fault | TestScenarios |
| `node/readiness.maxInterruptedPasses` 8 | The operation fails with its last error, and a later one continues | On a fault | TestNeitherATabletNorAnEmptyDepotIsAWitness |
| `objectstore.attemptCount` 3 | The operation fails with its last error, and a later one continues | On a fault | Declaration only |
| `query.maxAttemptCount` 2 * store.MaxIndexCount | The operation fails with its last error, and a later one continues | On a fault | Declaration only |
| `replicate.maxFailedRounds` 4 | The operation fails with its last error, and a later one continues | On a fault | TestGrantPastTheProtocolLimitIsRefusedOrSyncs |
| `replicate.maxAttempts` 16 | The operation fails with its last error, and a later one continues | On a fault | TestLostAttachmentThatNoUpstreamHasBlocksNoPull |
| `store.maxAttemptCount` 4 | The operation fails with its last error, and a later one continues | On a fault | Read only |
| `cli.maxMovedNames` 2000 | The next page or batch follows | Yes | Declaration only |
| `cli.maxBatchDocuments` 1000 | The next page or batch follows | Yes | Named by TestImportSendsTheLeavesOfADocumentInOneRequest |
| `cli.maxBatchesInFlight` 4 | The next page or batch follows | Yes | Read only |
| `httpapi.scanPageLength` 1024 | The next page or batch follows | Yes | Named by TestFilteredFeedSendsHeartbeatsWhileItScans |
| `node.storedPageLength` 4096 | The next page or batch follows | Yes | Declaration only |
| `node.localPageBytes` 256 Ki | The next page or batch follows | Yes | Read only |
| `replicate.resendWindow` 16 | The next page or batch follows | Yes | Read only |
| `revhistory.maxPageBytes` 32 Mi | The next page or batch follows | Yes | Read only |
| `store.retentionPageSize` 1024 | The next page or batch follows | Yes | Read only |
| `store.retentionPageDuration` 10 s | The next page or batch follows | Yes | TestPageOfLostRetainedObjectsTakesBoundedTime |
| `store.maxBatchDocuments` 256 | The next page or batch follows | Yes | TestWriteAppliesRepeatedIDsInOrderAcrossBatches |
| `node/uploads.maxRecords` 16 | The least recent record is forgotten, so what only that server has acknowledged counts as pending | After 16 restarts of its servers | Read only |
| `cli.maxExtendedBatchDocuments` 10_000 | The leaves of one document are split between requests, so a concurrent sync can see a part of them | No: 716 leaves | Declaration only |
| `cli.maxExtendedBatchBytes` 64 Mi | The leaves of one document are split between requests, so a concurrent sync can see a part of them | No: 716 leaves | Declaration only |
| `store.maxQueriedOrigins` 4 | The oldest server is asked for fingerprints again | No | Read only |
| `routing.maxRestoredStep` 64 * HubStep | The move is refused as unverified | No | TestHubCopiesALostMoveOnlyFromFullAccessAndWithinTheLimit |
| `dump.maxHashedDepth` 32 | The import cannot derive CouchDB's revision hash of that document | No | Read only |
| `auth`: `keyRefreshTimeout` 3 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `auth/provider`: `fetchTimeout` 10 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `cli`: `clusterStopTimeout` 30 s, `demoTimeout` 5 min, `gatewayAbsenceTimeout` 30 s, `cleanupTimeout` 2 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `console`: `shardTimeout` 3 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `couchclient`: `stallTimeout` 2 min | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `handover`: `streamTimeout` 10 s, `drainTimeout` 1 s, `lingerTimeout` 15 s, `serverCloseTimeout` 3 s, `joinTimeout` 30 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `httpapi`: `defaultFeedTimeout` 1 min, `DefaultStallTimeout` 60 s, `checkpointCopyTimeout` 10 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `node`: `downloadStallTimeout` 20 s, `relayStallTimeout` downloadStallTimeout - 2*relayPollInterval + Second, `reconnectTimeout` 10 s, `manualReportLifetime` 5 min†, `retentionPageTimeout` 1 min, `unreadableTimeout` 30 s†, `secondCopyTimeout` 2 s, `hubStatusTimeout` 5 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only, but a test passes each † |
| `node/adhoc`: `validationTimeout` 3 s, `probeTimeout` 30 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `node/readiness`: `deliveryTimeout` 10 s, `retryTimeout` 1 min, `depotTimeout` 10 s, `silenceTimeout` 2 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `objectstore`: `defaultStallTimeout` 10 s, `probesPerTimeout` 4 | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `remote`: `idleConnectionTimeout` 30 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `replicate`: `loadReportLifetime` 1 s†, `redirectTimeout` 2 s, `finalCheckpointTimeout` 1 s, `idleTimeout` 50 s, `writeTimeout` 2 min, `closeTimeout` 1 s, `failoverTimeout` 3 s, `singleTimeout` 12 s, `peerSilenceTimeout` 3 * mediumHeartbeatInterval, `standbyTimeout` 2 * (standbyPingInterval + longHeartbeatInterval) | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only, but a test passes each † |
| `server`: `headerTimeout` 30 s, `idleTimeout` 2 min, `drainTimeout` 1 s, `shutdownTimeout` 10 s, `lingerTimeout` 3 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `shardrouter`: `probeTimeout` 7 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only |
| `store`: `recheckTimeout` 3 s, `SearchTimeout` 10 s†, `searchIdleTimeout` 2 min†, `finalIdentityTimeout` 3 s, `UploadTimeout` 3 s | A wait, request or connection ends, and its owner retries or reports that | On a fault | Declaration only, but a test passes each † |
| `.`: `pageSize` 256 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `auth`: `signingKeyCount` 2†, `signingBatchSize` 512, `feedPageSize` 4096 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `blob`: `maxOperationCount` math.MaxInt32, `chunkBytes` 64 Ki†, `writebackChunkCount` 32†, `hashBlockBytes` 512 Ki†, `maxTokenBytes` 64, `ObjectConcurrency` 16, `uploadSyncBytes` 8 Mi† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `cli`: `tailBytes` 64, `minSectionBytes` 1 Mi†, `maxSectionCount` 8, `maxBatchBytes` 2 Mi, `maxBytesInFlight` 16 Mi†, `thresholdBytes` 1 Mi, `idleAllocationBytes` 64 Ki†, `minReleaseBytes` 1 Mi†, `maxSmallStoreBytes` 32 Mi, `heapHeadroomBytes` 4 Mi, `upstreamHeapHeadroomBytes` 32 Mi, `maxGCPercent` 400, `minTabletGCPercent` 25, `catchUpHeapBytes` 10 Mi | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `codebook`: `maxSymbolBytes` 32 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `console`: `devicePageLength` 50 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `couchclient`: `maxHistoryLength` 50, `minGainedBytes` 1 Mi†, `maxProbeSuffix` 1 Mi, `maxTransferCount` 8, `pageLength` 500†, `pipelineDepth` 8, `maxBatchBytes` 4 Mi†, `maxReasonBytes` 500 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `delta`: `derivationWorkFactor` 32, `minCopyBytes` 24†, `windowBytes` 16†, `minStrideBytes` 8, `maxWindowCount` 1 << 16, `minEdgeCopyBytes` 4†, `anchorEndBytes` 128†, `workPerSourceByte` 512, `anchorWork` 64, `maxShortCopyCount` 16†, `maxShortCopiedBytes` 64 Ki†, `minRunLimit` 64, `bodyBytesPerRun` 32 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `document`: `maxPooledBufferBytes` 1 Mi† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `dump`: `minReadBytes` 8 Ki, `maxReadBytes` 256 Ki | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `edit`: `maxExtensionBytes` 16 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `feedposition`: `samplePrecision` 8† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `handover`: `chunkBytes` 8 Ki, `queuedChunkCount` 4, `serverWindowBytes` 128 Ki, `clientWindowBytes` 512 Ki, `maxTailProbeCount` 10, `uplinkRoundTrips` 4†, `duplicatedDatagramCount` 4† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `httpapi`: `decodedJSONFactor` 10, `maxReadChunkBytes` 1 Mi, `bulkReadBytes` 32 Ki, `entriesPerLookup` 16†, `defaultConflictPageLength` 100, `maxAgeSeconds` math.MaxInt32, `compiledQueryFactor` 50, `minStreamedDataBytes` 16 Ki, `viewBatchLength` 128, `flushThresholdBytes` 256 Ki†, `maxPooledBufferBytes` 4 * flushThresholdBytes†, `stallWindowBytes` 64 Ki† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `legacy`: `maxRegisterWrites` 16, `maxRegisterIncrease` 2048 * tabletIncrement * routing.HubStep† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `node`: `parallelDownloadCount` 4, `passPauseFactor` 10, `maxBackupCandidateCount` 256†, `markerReservedBytes` 32 Ki†, `minRetentionUploadRate` 2000, `pageLength` 256 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `node/adhoc`: `pipeChunkBytes` 160 Ki, `pipeChunkCount` 32 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `node/devices`: `maxDeviceTextBytes` 256 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `node/readiness`: `newHubRecordCount` 4† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `node/uploads`: `maxCount` 1 << 24 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `objectstore`: `maxPrologBytes` 16 Ki, `minStoreBytesPerSecond` 10 Mi, `maxBufferedBytes` 16 Mi, `minDrainBytesPerSecond` 8 Ki | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `protocol`: `MaxSessionNumber` 1<<(64-sessionNumberShift) - 1†, `minCompressedBytes` 512, `maxPooledBytes` 1 Mi†, `compressionWindow` 512 Ki | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `query`: `DefaultLimit` 25, `MaxLimit` 1 Gi | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `rawconn`: `maxUnsentBytes` 32 Ki | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `remote`: `maxChainLength` 4, `maxErrorBytes` 64 Ki | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `replicate`: `maxIdleUploadBytes` 16 Ki†, `imbalanceFactor` 2, `imbalanceMargin` 2, `maxReportedQueueLength` 1 << 24, `marginBytes` 512 Ki†, `defaultInlineListBytes` 2 Ki, `listPartBytes` 8 Ki, `maxListedCursors` 16†, `writeChunkBytes` 160 Ki, `maxBufferedBytes` 48 Ki†, `maxDriftDivisor` 1000, `minDeliveryCount` 3†, `largeFrameBytes` 2 Mi†, `largeStagedTransferCount` 2, `stagedTransferLockCount` 64, `defaultReconcileThreshold` 512, `newestFirstCount` 300†, `maxFirstSyncPages` 16, `documentsPerRepeatedState` 48, `documentsPerOfferedChange` 256, `maxPageCount` 16, `restoreBatchSize` 256, `maxMergeCount` 8, `minPartDocuments` 32, `maxInlineHaveSetBytes` 1536†, `minPartOffers` 128, `retryBatchSize` 512†, `resumedRetryBatchSize` 16†, `maxReasonBytes` 512, `minGainedBytes` 64 Ki†, `haveSetPartBytes` 8 Ki, `fetchRevisionCount` 2048, `resumedFetchRevisionCount` 64, `takeoverRateRatio` 2†, `maxTakeoverDoublings` 8†, `documentsPerBucket` 16†, `removalShareDivisor` 16, `busySessionCount` 8, `windowSessionCount` 4000, `pageWindow` 8†, `requestWindow` 4†, `documentWeight` 3, `startBytes` 32 Ki†, `defaultAbridgedEntries` 32, `maxUnscheduledEntries` 8†, `minDenseBytes` 2 Ki†, `baseDenseBytes` 128 Ki, `denseBytesPerEntry` 768†, `maxBytesPerSecond` 500_000, `firstResumedBytes` 128 Ki, `resumedGrowthFactor` 8, `minBatchLimit` 2, `serverBatchLimit` 8, `bulkFrameFactor` 3, `firstSegmentBytes` 8 Ki†, `minInlineBytes` 512, `maxWaitCount` 3†, `maxCountedPages` 32, `maxScanCount` 64†, `maxConflictPages` 3, `firstHistoryBytes` 8 Ki, `maxHistoryBytes` 1 Mi, `openingWindow` 2, `maxRetainedBodyBytes` store.MaxStagedBytes / 2, `maxStagedTransferBodyBytes` 16 Mi, `maxReadCount` 4, `priorityBytes` 4 Mi†, `priorityEntries` 4 * protocol.MaxPageOffers†, `maxPartCount` 6, `unconfirmedMarginFactor` 2, `slowMarginFactor` 4, `maxTailProbeCount` 12, `minProbedBytes` 2 Ki†, `resumedControlBytes` 1200†, `resumedControlCount` 4†, `maxResumedBuckets` 512, `growthDivisor` 2 * resumedControlCount, `marginRoundTrips` 3 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `replicate/scheduler`: `MinSlotCount` 2, `maxSlotFactor` 4, `classWeight` 8†, `starvationFactor` 3 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `replicate/transport`: `readBufferBytes` 256, `writeBufferBytes` 1408 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `revtree`: `maxStaleHints` 64†, `minCheckedCounter` 1 << 24†, `dotsPerRevision` 2, `extraDotCount` 64†, `maxOpenRoots` 64†, `minRetainedAncestors` 2, `recentKeyStep` 8† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `routing`: `MaxMigratedStep` MaxAssignments† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `selector`: `maxUninterruptedBytes` 4096† | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `server`: `processorsPerSetUpSlot` 4 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `shardrouter`: `decoderGrowthFactor` 5, `maxErrorBytes` 64 Ki | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only |
| `store`: `maxImmediateLeafCount` 16†, `minBallastBytes` 512 Ki†, `commitBallastBytes` 128 Ki, `minLogBallastBytes` minFreeBytes†, `collectionBatchSize` 256, `maxCheckedGroupBytes` 192 Mi†, `documentCacheShardCount` 256, `channelSlotCount` 2048, `maxPageFingerprints` 4 * blockGenerations†, `minReleasedBytes` 256 Ki†, `scanPageCount` 512†, `scanPageBytes` 1 Mi†, `grantPageLength` 1024†, `maxGrantCandidates` 4 * grantPageLength†, `maxCheckpointBytes` 64 Ki†, `minRemainingBytes` 4 Mi, `cacheBytesPerRecentChange` 16 Ki, `reclamationPauseFactor` 20, `compactionMarginBytes` 512 Ki, `smallCompactionTableCount` 8†, `minReclaimedDropCount` 4096, `minReferenceLogBytes` 16 Mi†, `concurrency` 64, `spaceForCompactions` 6, `spaceForDocuments` 8, `spaceForBlobs` 9, `spaceForDownloadStart` 10, `minFreeBytes` 64 Ki, `maxStagedValueBytes` 256 Ki, `maxPauseFactor` 31, `recordsPerOperation` 16†, `maxLoadedBatchCount` 4†, `MaxTransferBodyBytes` 4 Mi, `viewBatchCount` 64, `minWideCacheBytes` 2 Mi | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `store/kv`: `minReservedBytes` 32 Ki, `tableWriteBufferBytes` 128 Ki, `RewriteThresholdDivisor` 20†, `rotationCount` 4†, `minReclaimBytes` 256 Ki†, `minVerifiedBlockBytes` 64 Ki†, `minSmallSyncs` 8†, `smallSyncBytes` 192 Ki†, `maxZeroFillBytes` 1 Mi, `minZeroFillFreeBytes` 16 Mi†, `minObsoleteLimitBytes` 16 Mi, `obsoleteLimitMemtables` 4, `memtableCount` 3, `blockBytes` 32<<10 - 512 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `store/queries`: `BuildPageCount` 1024†, `buildPageBytes` 2 Mi†, `recordsPerBuildWorker` 256, `maxCandidateBatch` 1024, `candidatesPerWorker` 16, `pointReadCost` 100, `sweepReadCost` 4, `minSweepCheckCost` 4096, `sweepRangeLength` 2048, `maxSweepRangeCount` 512 | Sizes of batches, buffers and windows, and thresholds between equivalent paths | Most | Declaration only, but a test passes each † |
| `auth`: `retryDelay` 1 s, `keyRefreshInterval` 5 min, `minKeyRefreshInterval` 10 s† | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `blob`: `probeInterval` 500 ms | A schedule: it changes when work runs | Yes | Declaration only |
| `certificate`: `clockTolerance` 24 h | A schedule: it changes when work runs | Yes | Declaration only |
| `cli`: `pollInterval` 100 ms, `memoryCheckInterval` 1 s, `idleInterval` 500 ms, `upstreamIdleInterval` 5 s, `shardPollInterval` 500 ms | A schedule: it changes when work runs | Yes | Declaration only |
| `couchclient`: `retryDelayFactor` 10, `minRetryDelay` 200 ms, `maxRetryDelay` 30 s, `checkpointInterval` 1 s, `idleVerifyInterval` 30 s | A schedule: it changes when work runs | Yes | Declaration only |
| `delta`: `budgetPeriod` 1 min | A schedule: it changes when work runs | Yes | Declaration only |
| `handover`: `serverHandoverDelay` 100 ms, `tailProbeInterval` 200 ms, `uplinkCheckInterval` 250 ms, `duplicateDelay` 10 ms | A schedule: it changes when work runs | Yes | Declaration only |
| `httpapi`: `minHeartbeat` 10 ms, `maxFeedWait` 24 h, `concurrentPushInterval` 1 min†, `indexCopyInterval` 1 s | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `node`: `relayPollInterval` 5 s, `downloadSyncInterval` 1 s, `busyRetryDelay` 200 ms, `minPassDelay` 250 ms, `idlePassInterval` 5 min, `allUpstreamsInterval` 50 s, `downtimeRetention` 24 h†, `reportDelay` 3 s, `reportProbeInterval` 1 min, `reconnectPollInterval` 10 ms, `flushDelay` 1 s, `historyExpiryInterval` 10 min, `minDelay` 100 ms, `maxTabletBackoff` 30 s, `maxServerBackoff` 4 s, `restartDelay` 250 ms†, `peerIncarnationInterval` 5 s, `minPendingReviewInterval` 100 ms, `pendingRetryInterval` 1 min, `maxRenewalInterval` 1 h, `minRenewalInterval` 1 s, `retentionCopyInterval` 1 h, `conversionPollInterval` 200 ms, `conversionRetryDelay` 3 s, `minShardMapInterval` 20 ms, `shardMapRetryDelay` 1 s, `otherReplicaPollInterval` 500 ms, `reportedSlowDuration` 5 s†, `latencyInterval` 10 s, `maxLatencyIntervals` 2160, `unrecoveredPullDelay` 10 s, `maxUpstreamRecoveryPullDelay` 2 min, `minEditWakeInterval` 1 s | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `node/adhoc`: `markerCheckInterval` 5 min, `markerRetryPeriod` 30 days, `relayPushInterval` 5 s, `warningInterval` 1 s | A schedule: it changes when work runs | Yes | Declaration only |
| `node/devices`: `heartbeatInterval` 10 s, `maxIdleSilence` replicate.IdleHeartbeatInterval + 5*Second†, `ReportInterval` 5 min†, `maxReportAge` 2*ReportInterval + Minute† | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `node/readiness`: `minPullDelay` 20 ms, `maxPullDelay` 2 s, `reconnectWindow` 4500 ms, `maxWindowPullDelay` 100 ms | A schedule: it changes when work runs | Yes | Declaration only |
| `protocol`: `SendTimeInterval` 1 s† | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `rawconn`: `redialDelay` 400 ms | A schedule: it changes when work runs | Yes | Declaration only |
| `replicate`: `clientAcknowledgementMargin` 50 ms, `peerAcknowledgementMargin` 100 ms, `maxPeerAcknowledgementTime` 400 ms, `loadPollInterval` 100 ms, `backlogDelay` 100 ms†, `intervalPerDocument` 1 ms†, `failBackDelay` 3 min†, `minFallbackDelay` 2 s, `bufferDrainDelay` 1 s, `maxMilliseconds` uint64(math.MaxInt64 / Millisecond / 2), `setUpDelay` 2 s, `longReportDelay` 1 min, `minBackoff` 200 ms†, `localRetryInterval` 1 s, `maxDeferral` 10 min, `maxAwaitedDeferral` 10 s, `IdleHeartbeatInterval` longHeartbeatInterval, `shortHeartbeatInterval` 1 s†, `mediumHeartbeatInterval` 4 s, `longHeartbeatInterval` 20 s, `answerDelay` 500 ms, `reconnectSpacing` 1 ms, `maxReconnectWindow` 20 s, `minDispatchInterval` 5 ms†, `countRefreshInterval` 3 s†, `minReportDelay` 100 ms, `maxReportDelay` 10 s, `uploadSyncInterval` 1 s†, `unlistedRetryInterval` 10 min†, `rangeInterval` 250 ms, `minRetryDelay` 250 ms, `maxRetryDelay` 1 min, `retryDelayPerDocument` 2 ms, `searchRepeatInterval` 1 min†, `spacePollInterval` 2 s, `maxSpaceWait` 10 min, `takeoverDelay` 2 s, `markDelay` 1 s, `hintInterval` 1 min†, `busyWindow` 3 s†, `busyScanInterval` 250 ms, `emptyPageDelay` 1 s, `savingEmptyPageInterval` 30 s, `minDuration` 250 ms†, `maxBatchDuration` 100 ms†, `leaseRenewalInterval` 1 min†, `historyInterval` 1 s, `retentionDelay` 1 s†, `minQueueDelay` 100 ms, `maxQueueDelay` 500 ms, `priorityDuration` 1 min†, `checkInterval` 50 ms, `minPingMargin` 75 ms, `maxRoundTripDifference` 100 ms, `slowPairInterval` 2 s, `standbyPingInterval` 30 s†, `alertWindow` 1 s†, `standbySyncSpacing` 100 ms, `tailProbeInterval` 200 ms, `tailProbePeriod` 8 s, `flushInterval` 250 ms†, `sampleSaveInterval` 1 min†, `minMargin` 250 ms, `arrivalPollInterval` 50 ms | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `replicate/scheduler`: `adjustInterval` 2 ms, `maxLiveExcess` 100 ms, `minUnitDuration` 100 µs, `probeInterval` 20 ms†, `starvationWindow` 400 ms† | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `server`: `maxSetUpWait` 1500 ms, `maxSetUpDuration` 20 ms, `publishRetryDelay` 1 s | A schedule: it changes when work runs | Yes | Declaration only |
| `shardrouter`: `probeInterval` 3 s | A schedule: it changes when work runs | Yes | Declaration only |
| `store`: `searchAnnouncementDelay` 1 s, `minAge` 5 min, `MergeDelay` 5 s, `ballastDelay` 100 ms, `idleFlushDelay` 10 min, `collectionInterval` 500 ms, `collectionRetryDelay` 5 s, `maintenanceInterval` 1 h†, `leaseRenewalInterval` 1 min†, `diskProbeInterval` 1 s, `maxClockStep` 5 s†, `clockCheckInterval` 1 s, `quotaPeriod` 30 days†, `migrationCheckpointInterval` 1024†, `objectCollectionInterval` 6 h†, `identityInterval` 1 min, `oldDropDelay` 30 days†, `reclamationDelay` 5 s, `shortageDuration` 10 min, `freeSpaceInterval` 100 ms, `minReopenDelay` 100 ms, `maxReopenDelay` 5 s†, `repairRetryDelay` 10 min, `minSlice` 20 ms, `pausePerOperation` 50 ms, `maxPause` 2 min, `idleInterval` 500 ms | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
| `store/kv`: `descriptorRetryDelay` 50 ms, `deletionPollInterval` 10 ms, `unawaitedSyncDelay` 50 ms, `maxFsyncEstimate` 250 ms, `slowFsyncDuration` 400 ms†, `slowDiskExpiry` 1 min†, `stallStep` 1 s | A schedule: it changes when work runs | Yes | Declaration only, but a test passes each † |
