# Bug 800: two different programs claimed format 5 and one capability

**Found by** a tester model, with `ci/upgrade_from_format_5_keeps_routing.py`.

**How it showed.** A tablet of release 0.5.0 (5c3bcd0d) could not sync with an upgraded hub, and a directory of that release skipped the pass that derives its headers again.

**Cause.** 5c3bcd0d raised the format to 5 and announced a capability in advance, but was released with the records, the wire format and the routing of 0.4.0.
The routing by assignments used the same number and the same bit. A node therefore sent routing states to tablets that cannot decode them, and accepted servers that rewrite them.

**Fix.** The format is 6, the version 0.6.0, and every check uses `CapabilityVersion6`. The bit of 0.5.0 has no name, so no code can depend on it.
The difference between 7d896ef and 5c3bcd0d in the store, the revision trees and the protocol adds no key and no message, so both releases take the same paths:
the header pass, the alarm for an old backup of the only hub, and the refusal of servers.

**Cost.** One background pass over the pointers of a directory of format 5. Servers of 0.5.0 do not sync with upgraded ones. CI runs the upgrade tests for one more release.

**Test.** `make test-upgrade RELEASES=0.5.0`; the fixture `version-5`, which 5c3bcd0d wrote with its own recipe; `TestOldBackupRaisesTheAlarmUpToFormat5`, `TestHeadersAreDerivedAgainUpToFormat5`.
