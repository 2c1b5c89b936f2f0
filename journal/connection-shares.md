# Connections are shared by credential

## Problem

A hub had one limit, applied when it accepted a socket. With `max_connections = 300`, one device that leaked continuous `_changes` feeds held all 300. Another tablet's sync failed, and so did the revocation that would have ended the feeds.

## Options

| Option | Why not |
|---|---|
| A limit per address | A depot's tablets, a carrier's NAT and a proxy each share one address |
| A limit on concurrent requests per credential | Idle keep-alive connections hold a socket for two minutes without a request |
| A fixed number per credential | A low one breaks an application server with one login. With a high one, an app bug on a few tablets still fills the hub |
| **A share of what remains free** | Chosen |

Only the last was built; the others were rejected by argument.

## Decision

The limit is applied after authentication, since only then is the caller known. A connection counts against the principal of its latest authenticated request.

- A credential is refused while it holds more than an eighth as many connections as remain free. This is the dynamic threshold that switches use for shared buffers. One credential gets a ninth of the server, and 8 leaking at the same rate leave half. A first connection is admitted while any is free.
- Devices and ordinary users stop at 90%. Administrators have no share limit, since they can already stop the server's service in other ways.
- A reserve is useless if silent sockets can keep an administrator from sending a request. A full server therefore closes its oldest anonymous connection instead of the newest.

## Result

In the same scenario the device holds 30 of 300 connections, and the other tablet's sync and the revocation both get 200.

A client that opens more than 128 connections during an administrator's handshake can still evict it on a full server. That is a flood, which needs a firewall.
