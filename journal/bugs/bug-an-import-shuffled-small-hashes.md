# An import shuffled the fields of small hashes

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: none

Elements were sorted into the order of pages, even for a hash that would have none. Up to 32 KiB of them now keep their order.
The test is `test_import_keeps_the_order_of_a_small_hashs_fields`.
