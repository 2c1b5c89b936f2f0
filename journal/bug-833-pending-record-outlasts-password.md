# Bug 833: a pending record outlasts the change of a stolen password

**Found** by reading: the hubs judged a record by its sender's present grants, which a new password does not change. So a thief's refused edit was merged by a later grant, and so was a push that a cut-off depot took after the change.

**Failed.** Keeping all such records in the quarantine was built and undone. Since [bug 164](bug-164-password-change-discards-pending-revisions.md), released versions promise that an honest edit outlasts a change of the password, and a record does not tell the two apart.

**Fix.** A replaced password gains nothing. A record names the version of its user's password that the receiving server knew. If that has an earlier password, the hubs merge it only if it was received before the replacement,
and while the user has gained no right and no further password. One field of the user, `PushesValidSince`, tells the latter.

**Cost.** An honest push with the old password through a cut-off depot waits in the quarantine until an administrator releases it. The comparison uses the depot's clock.

**Left.** A push from before the change, within the grants that the user had then, is merged. The thief could have written it directly.

**Tests.** `TestPushOfAReplacedPasswordGainsNoRight`. `TestPendingRevisionOutlastsAPasswordButNotAGrant` is unchanged, and shows what is left.
`TestPendingRevisionOfAThiefEndsWithTheStolenPassword` sends the same requests as a thief, and is expected to fail.
