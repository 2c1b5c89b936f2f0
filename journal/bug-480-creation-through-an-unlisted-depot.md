# Bug 480: a creation in a write-only channel stalled behind an unlisted depot

**Found by** `TestMovesThroughTheHomeDepotNeedNoForwarderList`, on real processes. Credentials of 0.4.0 list no forwarders. The guess was that moves would stall, but the home depot issues those itself.
A creation in a channel that neither the tablet nor its depot reads stayed in the quarantine.

**Cause.** `routing.LimitAccess` renames the sender so that a forwarder gets no author's rights. Only those let a creator edit what it cannot read, even in the push that creates it.

**Fix.** The sender keeps its name where that exposes no stored content: the document is new, or has never moved and the push names each live leaf as an ancestor.
It also keeps it for an edit that moves nothing, if the forwarder may write every channel.

**Rejected on paper.** Treating a depot whose grants cover the tablet's as listed. A tablet that reads only a common channel would then have every depot as its forwarder.

**Left.** Without a list, a correction of a handover that the hub already has becomes a listed conflict.

**A correction of a creation that its readers have edited** is overruled on any route. It stayed in the quarantine only because its channel joins the history, which a forwarder's word must not cause.
That entry existed to bring the tablet its removal. Since bug 360 a tablet asks for that, so an overruled request through an unlisted depot now adds nothing to the history.

## A full tablet

A pushed creation returns with its assignment. That merge uses the reserve, so `Sync` completes with 1 MiB free: `TestFullTabletCompletesASyncThatOnlyUploads`.
Below 64 KiB nothing can be stored. The edits are then uploaded, and the sync rightly reports the assignments as deferred.

## A forged correction

A depot could forge a creation and its correction on a lagging hub. That creation equalled the real one, so the move gave the depot the real content. b3086057 therefore refused every correction
in the author's name, which stalled a tablet of 0.4.0 that creates and corrects an order offline behind its home depot. A creation that arrives with its correction now has the author `depot/tablet`,
which equals no other. The cost: if the tablet also uploads it to a second hub that lacks it, one copy needs a release.

**What cannot be fixed.** A correction that arrives after its creation still waits. The hub sees the same record whether the tablet wrote it or the depot forged it, because a tablet signs nothing
that it uploads. Accepting it shows the depot whatever the creation's readers add on another hub. Merging it without the move shows its body to the mistyped channel. So it stays pending, which loses and shows nothing.
