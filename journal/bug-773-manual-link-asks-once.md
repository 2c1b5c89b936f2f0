# Bug 773: a manual link gives up an eviction after one unconfirmed report

**Found** by CI: seed 140000267 with `-unreliable`, at dca8a411, ended with 60 KB on a tablet whose budget is 1 byte.

**Cause.** A trace of each request showed that the tablet's last download was followed by one confirmation, at an instant when its depot had no session with a hub.
A manual link did not ask again, so the file stayed until the next sync. The check repeats its round, but one round downloads for nearly an hour on that link.

**Fix.** The link repeats the request with backoff, for the 5 minutes in which its report lasts anyway. The check is unchanged.

**Cost.** Up to ten small requests, only while the budget is exceeded and the upstream confirms nothing.

**Test.** `TestManualLinkRepeatsAnUnansweredConfirmationWhileItsReportLasts`.
