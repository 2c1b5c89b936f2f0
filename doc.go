// Package coppice is an embedded JSON document store that works offline and
// syncs with Coppice servers.
//
// Every edit of a document creates a revision. A write names the revision that it
// replaces, and fails with [ErrConflict] if that revision is no longer current.
// Edits made concurrently on different nodes are all kept, as the leaves of a
// revision tree. Every node picks the same winner; [DB.Conflicts] lists such
// documents and [DB.Resolve] merges them.
//
// A write is on disk when it returns. [DB.SetLink] names the servers to sync with,
// and the top-level "channels" array of a body decides which devices receive it.
package coppice
