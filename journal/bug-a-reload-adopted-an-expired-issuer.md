# A reload adopted a chain whose issuer had expired

- Row: P19
- State: fixed
- Found by: an independent tester
- Cost: none

SIGHUP took a new certificate with an expired intermediate behind it, logged success, and new clients failed. The check of dates looked only at the first certificate of the file.

It now looks at that one's issuer too, if the file has it. `test_sighup_does_not_adopt_a_chain_with_an_expired_issuer` shows it.
