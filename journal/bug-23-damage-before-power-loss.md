# Bug 23: damage to the last second before a power loss raised no alarm

**Found.** Known from the design of the damage detection, and stated as a limit. `TestLostTailAfterPowerLoss` asserted the missing alarm.

**Cause.** The watermark was synced up to a second after the commit that it describes. A power loss in between left a damaged commit looking like an
interrupted write.

**Fix.** The watermark is synced before a commit is acknowledged. The simulation no longer excuses a silent loss after a power loss.

**Tests.** `TestLostTailAfterPowerLoss`, and the damage action of the simulation.

**Cost.** A second fsync in every group commit. The median of 1,000 sequential `PUT` requests on ext4, on a busy machine, in three alternating runs:
958, 813 and 705 µs before, and 1,121, 919 and 847 µs after. On a disk whose fsync dominates, a write takes twice as long, and the stall timeout
covers both fsyncs.

**Left.** The commit is still lost if no other node has it. The alarm and the recovery now say so.
