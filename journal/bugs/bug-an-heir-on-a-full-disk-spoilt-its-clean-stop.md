# An heir that was stopped on a full disk, before it had a map, spoilt its clean stop

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: such a server stays until its disk works or a second signal comes

After a clean shutdown, three servers started on full disks with no coordinator, and got SIGTERM. Each tried to add its name to its files, left an empty file, and
exited after 2 s. The next start took that file for a gap, so none of 3,000 keys was served until `gimbal recover`.

A server whose disk fails while it saves stays only if its copies are needed, and without a map none seemed to be. It now stays in that case too, and keeps trying.
A second signal still ends it unsaved, as it does any server. The story `heirs-without-a-map-stay-until-they-have-saved` fails without the fix.
