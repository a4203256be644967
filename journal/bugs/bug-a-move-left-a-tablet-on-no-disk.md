# A move left a tablet on no disk

- Row: L8
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a move, drain or repair does not end while the disks of all three members hang or fail; a long fill can raise a disk alarm

The disks of a move's new members paused for 2 s. The donors dropped their copies at once, and a power cut some seconds later, with no alarm anywhere, lost old keys.

A disk that was 1.5 s behind was reported like none at all, and the coordinator does not wait for members without disks. A slow disk now says that it will have the copy soon.
A failing one may be mended too, so the coordinator also waits for it if a donor that would let go has a disk that works. Requests are served throughout.

The alarm had ended although the pulled copies still waited for their first sweep. A copy that has waited 1.5 s now raises one. It does not refuse a shutdown, which saves such copies anyway.

The stories `donors-outwait-hung-disks` and `donors-outwait-failing-disks` show it, and were seen to fail without the fix.
