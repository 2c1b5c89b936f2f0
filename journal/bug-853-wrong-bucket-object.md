# Bug 853: a bucket object with another photo's bytes was served, and never repaired

**Found by** a tester model that followed up earlier leads (`bucket_object_of_other_photo_is_served.py`, `wrong_bucket_object_is_never_repaired.py`).

**Symptom.** A read returned another crew's photo with 200. Every backup and the order's sync failed, without an alarm.

**Cause.** The checksums of chunks fit any blob. Only the trailer names the SHA-256, and a reader checked it only in a local file.

**Fix.** A reader requests the trailer of an object first. It also hashes an object that it reads from the start, and withholds the last chunk on a mismatch,
which alone proves an object of one chunk. Either failure takes the existing path: alarm, quarantine, and a fetch from other nodes. An object with only a damaged trailer is uploaded again.
Seeding the checksums with the digest would save the request, but would not protect the objects that exist.

**Cost.** One more request, for 40 bytes, for each read of an object above 64 KiB, and SHA-256 of what is read.

**Left.** A range of an object that has the right trailer and the intact chunks of another blob.

**Tests.** `TestObjectOfAnotherAttachmentIsNeverReturned`, `TestDamagedTrailerOfAnObjectIsCorrected`.
