# Bug 1313: a replaced hub copied retained attachments one at a time

**Found by** a tester model in [the soak](soak.md), and reduced to `1313_retained_files_delay_recovery.py`.

**How it showed.** A restored hub answered 503 for over seven minutes on a busy machine. It then had 10,100 of its peer's 11,600 files.
With hubs 40 ms apart, 600 retained files took 44 s, and 12 s if they were still attached to their documents.

**Cause.** The recovery waits for the files that the peer retains. `copyRetentions` paid a round trip and the fsyncs of each before it began the next.

**Fix.** It copies 16 entries of a page at a time. The 600 files then took 10 s, of which 4.5 s are the wait for depots. These are single runs on a busy machine.

**Left.** The time is still proportional to the number of retained files, and was not measured at full size.

**Test.** `TestReplacedHubCopiesRetainedAttachmentsConcurrently`.
