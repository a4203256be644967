# SIGHUP adopted an expired certificate

- Row: P19
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a process does not start with a certificate that has expired or is not valid yet

The reload logged success, and no new client could connect. Loading checked only that the key fitted the certificate, since OpenSSL leaves
the dates to the other end.

The dates are now checked whenever the files are loaded. A bad certificate changes nothing at a reload.

`test_sighup_does_not_adopt_an_expired_certificate` fails without the fix.
