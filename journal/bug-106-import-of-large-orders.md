# Bug 106: `import` failed on an idle server for orders with about 12 MB of photos

**Found by** the tester model of the operator's tools. Three attempts in a row ended with "buffering too many large requests".

**Cause.** Four batches of any size were in flight, the server reserves five times each document, and the command did not retry.

**Fix.** At most 16 MiB are in flight, or one larger document. A request that is refused for memory, and so was not applied, is repeated for about a minute. Other 503s are not, because a document without an id could be stored twice. Since bug 94, a document above 8 MiB is also sent as multipart.

**Test.** `TestImportBoundsItsBytesAndRepeatsARequestThatFindsNoMemory`.

**Cost.** Large documents are sent one at a time.
