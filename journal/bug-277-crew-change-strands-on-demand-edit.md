# Bug 277: after a crew change, an on-demand tablet's edit did not pass its new depot

**Found by** the tester model of histories. An offline edit kept an undownloaded photo, the tablet moved to another site's crew, and the edit was still pending after 130 s.

**Cause.** The merge that is repeated under former grants omitted the list of unobtainable content, so it requested the photo without end.

**Fix.** It passes the list on.

**Test.** `TestMergeUnderAFormerGrantAdmitsUnobtainableContent`.

**Cost.** None.
