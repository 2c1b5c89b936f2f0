# Bug 808: a renewed certificate stopped the server's next start

**Found by** a tester model, with `usage/renewed_certificate_stops_next_start.py`.

**How it showed.** The operator copied the certificate, as the manual says. SIGHUP only logged an error, and the next start failed.

**Cause.** `fleet renew-certificates` also generated a new key.

**Fix.** It signs the server's public key again. `fleet.json` keeps each certificate, so that works after a directory has been moved.
Only a moved directory of an earlier release's fleet gets a new key, because nothing has the old one; the output names `key.pem`.

**Cost.** A renewal no longer rotates keys. The old certificate stayed valid in any case.

**Test.** `TestRenewedCertificateMatchesTheKeyOfTheServer`.
