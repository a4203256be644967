# Small hashes never freed their expired fields

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: each member passes over such a hash once more when it stores it; not measured

60,000 hashes with one live byte each still took 91 MiB. Only a hash with pages has a timer record, and the store knew only a record's own deadline.

A timer for each small hash would cost more than many free, and hashes that are stored already would lack it. So the store's bounds now go by `FirstExpiryIn`, which reads the fields' deadlines, and the round
records the expiry as a read would. The same hashes took 2 MiB after 4 s. The test is `ASmallHashLosesExpiredFieldsThoughNobodyReadsIt`.
