# `gimbal recover` took an old disk while the only good copies were paused

- Row: L10
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `recover` refuses in more cases, in which the operator must start a donor or run `accept-loss`

A tablet was on its way to three new servers when its three donors were paused. `gimbal recover` exited 0, with the disk of a server that had been
replaced long before. Overwritten values and deleted keys came back.

There were two causes. The command waited for the members of the tablet and of its history, but not for its donors. And any disk could be four epochs
behind the map, which was meant for a member whose last epochs had not been saved.

Now it also waits for the donors, unless some disk has the whole of the last epoch that is known to have started, or an earlier recovery has given them up.
Only the disk of a member or a donor may be behind the settled epoch.

`story/recover-awaits-the-donors` fails with `recover.awaits_no_donors` planted, and `story/recover-takes-no-replaced-servers-disk` with `recover.trusts_a_replaced_server`.
