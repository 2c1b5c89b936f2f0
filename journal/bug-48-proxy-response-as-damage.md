# Bug 48: a proxy's 404 or an ignored `Range` counted as damage

**Found by** the tester models of photos and of the users' reports.

**Symptom.** An outage raised the damage alarm and quarantined intact references.

**Cause.** minio-go reads every 404 as `NoSuchKey` and every 200 as the object, and nothing checked `Content-Range`.

**Fix.** The transport refuses a 404 without an S3 error document, and an HTML page. A response without `Content-Range` is read from its start, and another range is an error.
Damage counts only if a second download confirms it and the server still answers the probe as S3 does.

**Tests.** `TestResponseOfAProxyIsAnError`, `TestReadStartsAtItsOffsetWhateverRangeIsSent`, `TestFixedResponseIsAnOutageAndNoDamage`.

**Cost.** A range from a server that ignores `Range` downloads all that precedes it.
