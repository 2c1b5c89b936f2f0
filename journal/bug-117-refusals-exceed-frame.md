# Bug 117: a list of refusals exceeded its frame

**Found by** the tester model of the core, whose report and scripts are lost. This entry is reconstructed from the fix and its test; the report may have given it another of the numbers 112 to 118 and 121.

**Symptom.** A depot's sync ended with "message of 12896583 bytes exceeds the limit of 12582912".

**Cause.** The lists in acknowledgements and notices were bounded by their length only.

**Fix.** `TruncateRefusals` also bounds their bytes. The rest are counted.

**Test.** `TestRefusalListFitsItsFrame`.

**Cost.** A depot reports the number of unlisted refusals to every client.
