# The bodies of some HTTP requests were run as commands

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

What followed `PUT http://host/page HTTP/1.0`, `OPTIONS *`, `CONNECT` or HTTP/2's preface was run. [The earlier fix](bug-other-protocols-ran-commands.md) knew a request line only by a target that begins with `/`.

An inline line that ends in `HTTP/…` now closes the connection, unless it begins with a command that may take it and has no path, URL or `*` for its key. So `SET version HTTP/1.1` still works.

`RequestParser.FindsNoCommandInsideAnotherProtocol` has the new forms.
