# A legal token or address locked the operator out

- Row: P20
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A token with `%41` in it never matched, since the HTTP library decodes headers as if they were URLs. With TLS, no admin command reached an
IPv6 address with a letter in it, since the library could not parse such a URL.

The filter in front of the library now escapes `%`, and the client is made from a host and a port.

`test_any_token_and_any_address_reach_the_admin_api` fails without the fix.
