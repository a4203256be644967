# `gimbal local up` ran another user's code

- Row: S4
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `local up` and `local down` refuse a folder that another user owns or can write

A user who made `/tmp/gimbal` first could run any code as whoever followed the README, since `local up` wrote its scripts through whatever
was in the folder and then ran them.

`OwnFolder` now checks every folder on the way from the top down, before and after links are resolved, and then the folder's contents and
each process's files. Both commands go on with the resolved path, and make nothing that others can write.

It was also suspected that `local down` could be made to signal any process, by swapping a link between the two checks in `RunningPid`,
which reads `pid` and then compares that process's working folder. That needs the right to change the process's folder, its `pid` or a
folder above them, and `local down` now stops first if another user has it. The swap itself was not reproduced.

`test_a_folder_that_another_user_could_change_is_refused` fails without the fix. It also plants a bystander's number in `pid`, and demands
that the bystander survives `local down`.
