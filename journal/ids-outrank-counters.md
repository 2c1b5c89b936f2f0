# Ids outrank counters (unfinished)

**Problem.** A wrong or repeated counter discards a leaf without a descendant (bugs 22, 25). Missing fingerprints keep one that has a descendant (26, 103, 70, 319).
A server that lacks 50 fingerprints receives all of them.

## Design

- **Gaps.** A document stores its open roots, which are known ids with an unknown parent, and a floor for expired, damaged and format 4 fingerprints.
  A counter discards a leaf only if it is a known ancestor or its generation is in a gap. A floor alone was rejected on paper: a merge cannot lower it, so a hub would inherit each tablet's.
- **Requests.** The receiver sends the count and sum of its ancestors for ranges of doubling size. The sender returns the consecutive run that explains a difference, or the range.
  A refused transfer of up to 32 KiB waits in memory, so its path is not sent twice.
- **Discards by a counter** store the fingerprint with its top bit inverted. As plain evidence it would erase the leaf on a node that has refuted the counter.
- **Own leaves.** A tablet lists its writer ids, and keeps an unacknowledged leaf even in a gap. Servers do not: a tablet that carries pruned edits sends the same bytes as a defective one.
- **Remaining gaps** make a server ask each other server once in each epoch, and at an equal offer. This replaces the fingerprint offers.
- **Retention.** Servers ignore `fingerprint_mib`, and keep 90 to 180 days or 16,384 generations. Tablets evict whole documents, except those with unacknowledged edits.

## Results

The two tests of `fingerprints_property_test.go` pass 100 histories each. The second first showed a false conflict at seed 4, and passes since its replicas start from a shared revision.
The presumed cause is that an empty replica requests nothing for a leaf without a path; that was not traced.
The node tests of bugs 26, 103 and 319 and the store test of bug 70 passed before the last edits.

4 of 1,200 simulation seeds fail. 218, 755 and 1033 raise "a merge covered a leaf without superseding it". In 218, logging showed no leaf kept by `refuteCounters`,
and letting a fingerprint overrule the guards for an incoming leaf did not help. 1000 ends with a pending and a refused document on a hub.

## Left

- Trace those seeds.
- Adapt the tests that expect disabled fingerprints or trimming by count: `TestPrunedRevisionWithoutDotsIsRecognized`, `TestDocumentKeepsItsLatestFingerprints`,
  `TestInflatedCounterDoesNotBlockTheRemovalOfAPrunedLeaf`. Remove the marks of bug 70 and of two tests of bug 172.
- Rerun `TestCompactRangeMovesOldTablesWithoutAFlush` and `TestRestartedHubServesOnceItsPeerHasDelivered`, which failed once.
- The store tests of bugs 22 and 25 still fail as expected; their helpers exchange no fingerprints and set no upstream.
- The simulation's `checkFingerprints` still requires `ampleFingerprintBytes`, which no fleet has now, so it checks nothing. Fix that, then remove the exemptions.
- Measure bytes, disk and CPU. Test 0.4.0 tablets. Update the manual. Bugs 6 and 254 are untouched.
