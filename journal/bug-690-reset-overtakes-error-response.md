# Bug 690: a reset overtook the 413

**Found by** `TestRefusedInputIsNotRetained`, once, on an overloaded machine: the client's write failed with a broken pipe before it had read the response.

**Cause.** net/http resets a connection with unread input 500 ms after the response. A client that is slower than that, or that reads only after it has written, reports the reset instead of the limit.

**Fix.** The server discards input until the client closes, for at most 3 s. Waiting without reading would hold every such connection for the whole time, and not help the second kind of client.
`TestClientThatKeepsSendingGetsTheErrorResponse` fails without it.

**Not covered.** Over TLS, net/http closes only the TLS layer's side, so the 500 ms remain.
