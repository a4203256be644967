# A tablet on one machine gets only one log member

- Row: none
- State: open
- Found by: an independent model tester of the fix of J3
- Cost: none

Three machines had three servers each, and two of them rebooted. With all nine servers up again, writes were acknowledged on two machines for 4.5 s, until the copies had been parted. Beside a broken link it was 4.1 s, and once 39 s. The status showed that; no crash was made.

All the copies had been on one machine, and `ChooseLogMembers` seats only one server. The recorded map has no way to name two.

No fix has been tried. Refusing writes meanwhile would be an outage of as long. Left to try: replace one of the three members by a server on the second machine in the same proposal.
`tests/open/scripts/tablet_on_one_machine_gets_only_one_log_member.py` shows it.
