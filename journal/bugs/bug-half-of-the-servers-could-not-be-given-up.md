# If half of the servers stayed away after a power cut, no command got the cluster going

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

Three of six servers came back. The status called the others down and most tablets unavailable. But `gimbal recover` said for good that a server was not known to be down yet, and `gimbal accept-loss` that no slot was unavailable.

A server that no peer accuses is declared down only while the coordinator hears most servers, since it may itself be the one that is cut off. Restarted servers have no tablets, and so accuse nobody.

Now `gimbal accept-loss` declares the missing servers down, if some of its slots have no other members. It refuses until they have been unheard for 5 s, and while fewer than three servers are up.
The refusal of `gimbal recover` names that way out. The status lists the disks of such tablets too, so that the command does not call saved slots lost.
The coordinator still does not do this by itself, because the missing servers may be serving beyond a partition.

`story/half-of-the-servers-are-given-up` fails with `loss.awaits_the_missing` planted.
