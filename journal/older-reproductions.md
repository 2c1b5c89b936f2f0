# Older reproduction scripts after the change of routing

Seventeen older scripts failed at 036981dd. Three measure costs, and are not judged here. A model ran the other fourteen again at 112734cd, each in an adapted copy.
**None shows a loss or a wrong answer. Four show behaviour that the new design has made worse on purpose:** three edits now need a release, and a full hub refuses photos.

| Script | Cause | The adapted copy requires, and gets | Project test |
|---|---|---|---|
| `pouchdb_edit_refused_and_lost` | A race. The hub retries a pending record in the background, at most every 100 ms, and the script ends without waiting. Unchanged, it passed 30 of 30 further runs | With 3 s between rounds, all three nodes have the edit, without a release | `TestRefusedStockRevisionIsAppliedWhenTheHistoryAllowsIt` |
| `long_history_edit_refused` | **Design:** a hub does not believe a move that only a tablet has | The tablet lists the edit as refused, and the hub quarantines it. One release delivers it. If the first hub returns, no release is needed | `TestEditAfterALostAssignmentIsQuarantinedUntilItsRelease` (new), `TestEditAfterLostReassignmentConverges` |
| `restored_hub_refuses_edit_without_attestation` | **Design:** the same, for a creation | The same, with the creation's channels | The first of those |
| `url_token_depot_move_refused` | The script removes `token_file` but not the new `follow_groups`, which the node refuses. Then **design,** as above | Without that line: two records, and one release delivers the edit | `TestEditAfterLostReassignmentConverges` |
| `retained_files_block_new_attachment` | **Design:** a hub no longer frees retained photos, which lost offline edits | The photo stays pending, with the reason in the status. The hub still accepts documents, and takes the photo once its disk has grown. A depot stores all 45 versions | `TestFullHubRefusesANewAttachmentInsteadOfFreeingRetainedOnes`, `TestFullDepotFreesOnlyTheOldestRetainedFiles` |
| `partitioned_hub_gives_order_to_other_crew` | Design: two creations no longer unite their channels | The first crew keeps all 8 orders, and the other reads none of its bodies. Administrators' creations become listed conflicts; two crews' go to the quarantine of both hubs | `TestHoldersOfACreationThatAHubHasDisplacedListItAsRefused` |
| `foreign_depot_edit_blocks_roaming_tablet` | Design: a foreign depot stores a pending record, not the document | The edit reaches the hub within the same 45 s, although the depot has created that id itself | `TestDepotWithAnotherCreationForwardsARoamingEdit` |
| `hidden_edit_refusal_not_reported` | Design: a restored hub awaits its depot, and then copies its assignments | After an override, the tablet's report holds, and the hub's later creation is quarantined. So nothing is refused | `TestAuthorOfAHiddenCreationLearnsThatItsDepotHasDisplacedIt`, `TestAdHocPushCopiesAHiddenEditThatARestoredHubRefuses` |
| `eviction_after_hub_restore` | Design: restored hubs are ready only after the depot's upload, which the script must interrupt | With over 300 photos pending and the budget exceeded, all 400 arrive, with and without an override | `TestTabletEvictsNothingThatRestoredHubsHaveLost` |
| `lost_attachment_not_requested_from_lagging_client` | Design: the hub awaits the depot, which the script connects only once it is ready | All 100 attachments return in the same 65 s, with and without an override | `TestHubFetchesALostAttachmentFromADepotThatLacksItsLatestEdit` (new) |
| `backup_contains_attestation_key` | Attestation keys no longer exist | No node's backup has an identity key, a signing seed or a TLS key | `TestBackupOmitsTheIdentityKey` (new), `TestBackupOmitsTheAttestationKey` |
| `app/link_without_channels_keeps_reassigned_order` | Generated links have no `channels` line to remove | The order leaves the tablet, with and without `follow_groups` | `TestLinkWithoutChannelsFollowsItsGrants` |
| `depot_without_grant_claims_channel` | The same, so the depot misses no configured channel | The tablet gets the hub's document, with and without `channels` on the depot | `TestDepotWithoutOneGrantRemovesAndDisclaims` |
| `log_zero_fill_exhausts_disk` | A race: the script fills the volume while the hub still writes its ballast. At 5c3bcd0d it fails the same way in 2 of 3 runs | After 2.5 s, with 800 KiB free, 12 deletions and the revocation succeed | `TestSmallCommitsDoNotZeroFillANearlyFullDisk` |
