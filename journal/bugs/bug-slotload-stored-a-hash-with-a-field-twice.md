# `SLOTLOAD` stored a hash that had a field twice

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: a restore or an import reads the fields of each hash once more, which was not measured

`SLOTLOAD` checked a record's frame, but not the fields of a hash. With a field twice, `HLEN` counted both and `HGETALL` gave two values for one name. Only a client that forges its records can send one.

It now refuses a hash that no command could have made, and charges the check to the request's meter. `Slots.AHashThatNoCommandCouldMakeIsNotLoaded` shows it.
