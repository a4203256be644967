# Commands inside a TLS hello or an HTTP request were run

- Row: S5
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: an inline command must begin with text, and may not look like an HTTP request line

Without users, a program that fetched a stranger's URL could empty a cluster. Inline commands were found in any bytes, and only lines that
began with exactly `POST ` or `Host:` closed the connection.

The connection is now closed at an inline request that begins with a byte that is no text, at a request line of any method, and at `Host:`
in any case. That also covers what a browser sends, by reading; no browser was tried.

`RequestParser.FindsNoCommandInsideAnotherProtocol` fails without the fix.
