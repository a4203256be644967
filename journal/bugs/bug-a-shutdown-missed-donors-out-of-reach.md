# A shutdown went ahead while a move's donors were out of reach

- Row: none
- State: fixed
- Found by: reading
- Cost: an unforced shutdown is also refused while three holders of a tablet are down and no member is complete, even if a live donor has all of it

An unforced shutdown is refused while some slots are only on servers that are out of reach. It looked only at tablets that were called unavailable.
In a move that happens when a new member has asked every holder in vain, which it does not do while it waits for memory.

The check now also goes by the map: no member is complete, and at least three members or donors are down.

The story `a-shutdown-awaits-the-donors` fails with `shutdown.trusts_members_that_fill` planted.
