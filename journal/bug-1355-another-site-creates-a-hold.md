# Bug 1355: a link from another site created a hold in the bucket

**Found by** a tester model with `cross_site_backup_creates_hold.py`, which sends the headers of a navigation. No browser was used.

**How it showed.** `GET /_backup?object_references=true` with an admin's cookie and `Sec-Fetch-Site: cross-site` got 200. Its hold kept every object until someone released it.

**Cause.** The check of origins passes every `GET`, and a `SameSite=Lax` cookie accompanies a navigation.

**Fix.** That request is checked as a write, and gets 403.

**Test.** `TestAnotherSiteCannotCreateAHold`.

A second tester model read the fix. Its two leads are in [the operator's leads](leads-of-operations.md).
