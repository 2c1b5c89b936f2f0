# Bug 750: a stored write was reported as refused

`TestWriteInterruptedByAFullDiskIsNotReportedAsRefused` failed in 4 of 600 runs on a busy machine.

`Write` converted `ErrDiskFull` only in its own wait for the fsync. If the timer or another caller started that fsync first, and the supervisor closed the database before
`updateInBatches` returned, `Write` returned the cause of the closing: `ErrDiskFull`, which is 507 and means "refused". The commit was in the log, and the reopened store had it.
`PutLocal` never converted the error of its wait.

Both now return `ErrUnavailable` once they have committed and the engine has failed. The test then passed 2,700 runs, and a new one forces the order with a document lock.

A bulk write that a space check stops between two commits still returns `ErrDiskFull`. The engine is intact then, and `Write` documents that a prefix may be stored.
