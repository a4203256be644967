# The admin commands accepted another host's certificate

- Row: S6
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a certificate that names its host only as its common name is refused

The token went to a host whose certificate was for another, if its common name fitted or was `*.*.*.*`. The admin commands and the client of
etcd left the check to the HTTP library, which falls back on the common name.

OpenSSL now checks the name during the handshake, and only among the alternative names.

`test_the_token_is_not_sent_to_a_certificate_for_another_host` fails without the fix.
