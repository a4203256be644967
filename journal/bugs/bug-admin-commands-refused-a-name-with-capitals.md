# Admin commands refused a certificate whose name had other capitals

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

With `--host C1.test` and a certificate for `c1.test`, every admin command failed while that coordinator was active. The HTTP library checked the name after OpenSSL had, and compared it with its case.

Now OpenSSL alone checks the certificate, in the handshake, for etcd too. Putting the host in lower case would have broken certificates that have capitals.

`test_a_host_name_is_the_same_in_any_case` in `tests/test_security.py` fails without the fix.
