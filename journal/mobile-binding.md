# The binding for apps

## Problem

`gobind` skipped 16 of the 22 methods of `DB`: it has no contexts, iterators, slices of strings or structs by value, unsigned integers or `any`.

## Options

| Option | Verdict |
|---|---|
| Restrict package `coppice` to what binds | Breaks every Go program, for a worse Go API |
| One method that takes and returns JSON | Binds trivially, but each app would write its own types, and bodies would be escaped twice |
| **A package of wrappers with list types and listeners** | Thin wrappers, without logic. A test fails if `gobind` skips any declaration |

Errors cross as exceptions that still refer to the Go value, so `GetErrorCode` uses `errors.Is` and no message is parsed. A revoked credential is told from an expired one by
the reason of the 401, whose words are the same in every release; a new status code or member would not have worked with old hubs. An index out of range is an error,
because a panic ends the app. Attachments enter as file paths, which a camera gives, so a photo is never copied through the bridge.

A call from Java took 22 µs for a `get`, and 0.7 ms to find and read 50 small documents, on a busy machine.

## Enrollment

The string holds the upstreams, the authority and the token; the channels are read from the token. The authority is stored in the link, since an app that had to pass it to
every `Open` would have to keep the string. It applies to the link's hosts only: adding it to the node's roots would have let one fleet's authority vouch for any server.

## Detached restore

Deleting the stored links was not enough, because a configuration file supplies them again, and tablets could reach the copy at the production address and upload to it.
A marker file makes the node refuse both. The default stays attached: a documented restore must keep working, so it prints what it will do.

## Not verified

No NDK, Xcode or device was available. The generated Java and C ran on a Linux JDK, with stand-ins for one header and one class.
