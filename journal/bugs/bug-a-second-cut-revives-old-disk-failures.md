# A second power cut revives the evidence of failing disks

- Row: none
- State: open
- Found by: `swarm-of-disasters`, in 2 of the 9,000 fresh seeds
- Cost: none yet

Disks failed, the power was cut, and the slots were recovered. Under a second later the power was cut again. `gimbal recover` then refused: "they were failing while their servers went on".

By reading, the disks that have the slots' newest epoch still hold the file that shows the first failure, and copies from before it. Nothing on them says that an operator has gone on from those copies since.
Nothing is lost by the refusal, and `gimbal accept-loss` goes on from the same state. The swarm's judge is unchanged, and counts it as a failure.

Seeds 7102920 and 7103919 show it at 4dde52f9. At d278499b, 2 of 17,000 fresh seeds failed with the same refusal, 9411272 and 9414465, and none otherwise; those two were not traced. Untried: leaving out a failure that is older than the slot's last recorded recovery. That cannot help where etcd is lost too, as in the second seed.

`tests/open/scripts/second_power_cut_makes_recover_refuse.py` shows it on real processes. With 5 s before the second cut, `gimbal recover` goes on.
