# A reload adopted a chain whose issuer had expired

- Row: P19
- State: fixed
- Found by: an independent model tester
- Cost: none

SIGHUP took a new certificate with an expired intermediate behind it, logged success, and new clients failed. The check of dates looked only at the first certificate of the file.

It now looks at that one's issuer too, if the file has it and it is no root. The first version refused an old copy of the root too, which clients ignore; a second tester found that.
`test_sighup_refuses_an_expired_intermediate_but_not_an_old_copy_of_the_root` shows both.
