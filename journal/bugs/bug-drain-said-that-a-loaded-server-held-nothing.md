# `gimbal drain` said that a server held nothing while etcd had no map

- Row: none
- State: fixed
- Found by: an independent model tester, by reading
- Cost: none

Between the emptying of etcd and `gimbal recover`, a drain of a server that had loaded its disk ended at once, and so told the operator that the server could be stopped. It counts the copies in the map, and there was none.

The coordinator now refuses that drain, and says to recover first. `test_the_way_back_when_etcd_has_lost_its_data` fails without the refusal.
