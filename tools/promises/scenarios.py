"""The scenarios: {name: (rounds, defaults for run.py's options)}.

A round is one move, with the faults that strike together during it, as "fault:role fault:role".
  kill     SIGKILL, to its witness too; restarted after the hold, on its old, an older or an empty data dir
  power    cut off from all, then SIGKILL: a machine that dies without closing its connections
  bounce   SIGKILL; restarted at once, before anyone can have noticed     pause   SIGSTOP, SIGCONT after the hold
  term     SIGTERM; restarted once it has exited
  cut      cut off, with its stale clients and the proxy p2 (all that are cut in a round form one side)
  mute     what it sends to other nodes is lost      deaf    what other nodes send to it is lost
  orphan   cut from coordinators and etcd only       split   cut from the other servers only
  unlink   cut from the move's other end only
  cancel:before, cancel:after, steer:before, steer:after     `gimbal cancel` or `steer`, just before or after those faults
"A / B" strikes B while A is being repaired, and "A // B" once status says that it has been. B's roles are read from status
then: owner, member, filler, donor. "A !" kills two members at the moment that the move, or its cancelling, reports success.
"@name words" runs that function of episodes.py or absences.py instead. "MODE| ..." fixes the kind of move; "still" is none at all.
"""
WAYS = ("ownership-first", "through-backups", "copy-first")
MODES = ("default", "new-backups", *WAYS)
BIG = {"size": 4000, "max_rate": "12M"}  # so that a repair takes long enough to be hit
SLOW = BIG | {"link": 400, "keys": 3000, "max_rate": "6M"}  # so that it takes seconds
LIGHT = {"think": 0.02, "probes": 6, "keys": 3000, "max_rate": "1M"}
REFILL = {"size": 4000, "link": 200, "max_rate": "3M", "limit": 300}  # so that a recovery takes long enough to be hit
SYNCED = LIGHT | {"waitaof": True, "final_read": 10}  # it has three times the keys
VICTIMS = ("source", "target", "backup")

SCENARIOS = {
    "steady": ([], {"only_moved": True}),
    "move": ([""] * 5, {"only_moved": True, "bench": 5000, "busy_poll": "auto"}),
    "kill-server": ([f"kill:{r}" for r in VICTIMS], {}),
    "kill-control": (["kill:coordinator", "kill:etcd", "kill:coordinator kill:etcd", "kill:coordinator kill:standby"], {}),
    "kill-two": (["kill:source kill:target", "kill:source kill:backup", "kill:target kill:backup", "kill:backup kill:backup2"], {"bench": 5000}),
    "kill-with-coordinator": ([f"kill:{r} kill:coordinator" for r in VICTIMS], {}),
    "kill-with-etcd": ([f"kill:{r} kill:etcd" for r in VICTIMS], {}),
    "restart": (["bounce:source", "bounce:target", "bounce:source bounce:backup", "bounce:target bounce:backup"], {}),
    "pause": (["pause:source", "pause:target", "pause:backup", "pause:source pause:target"], {}),
    "pause-control": (["pause:coordinator", "pause:coordinator kill:target", "pause:etcd kill:source"], {}),
    "partition": (["cut:source", "cut:target", "cut:backup", "cut:source cut:backup"], {}),
    "partition-control": (["cut:coordinator cut:target", "cut:etcd cut:source", "orphan:target"], {}),
    "partition-partial": (["unlink:source", "split:target", "orphan:source"], {}),
    "one-way": (["mute:source", "deaf:source", "mute:target", "deaf:target"], {}),
    "lose-all": (["still| kill:source kill:backup kill:backup2"], {}),
    "random": (None, {}),
    "power": (["power:source", "power:source power:backup", "power:target power:coordinator", "power:target power:etcd",
               "power:source power:target"], {}),
    "second-crash": (["kill:source / kill:owner", "kill:target / kill:donor", "kill:backup / kill:filler",
                      "kill:target / kill:coordinator", "power:target / power:owner"], BIG),
    "attrition": (["kill:source kill:backup // kill:owner kill:member", "kill:target kill:backup // kill:owner kill:member"], {}),
    "drain": (["kill:source", "kill:target kill:backup", "cut:source", "pause:target kill:coordinator"], BIG | {"mode": "drain"}),
    "balancer": (["kill:source kill:target", "cut:target", "pause:source kill:coordinator"], BIG | {"mode": "balancer"}),
    "expiry": (["", "kill:source kill:target", "pause:target", "cut:source", "kill:target kill:backup"], {"expiry": True}),
    "long-cut": (["cut:target", "cut:source cut:backup", "deaf:source"], {"hold": 25, "repeat_within": 55, "think": 0.012}),
    "old-disks": (["bounce:source bounce:backup", "kill:target kill:backup", "bounce:backup bounce:backup2",
                   "bounce:source bounce:target", "kill:source kill:backup"], {"shutdown": True, "dirs": "older,older,old,empty"}),
    "full": (["kill:target", "kill:source kill:backup", "cut:target", "pause:backup kill:source"], {"memory": "96M", "fill": 0.8}),

    "random-balanced": (None, {"balancer": True, "threads": 3, "servers": 6, "expiry": True}),
    "partition-mixed": (["orphan:source kill:backup", "unlink:source kill:backup", "deaf:source mute:backup", "orphan:backup power:source",
                         "split:source orphan:backup"], {"hold": 6}),
    "congestion": (["still| @congest"] * 2, {"servers": 12, "threads": 1}),
    "ways": ([f"{way}| {what}:before" for what in ("steer", "cancel") for way in WAYS] + ["new-backups| steer:before cancel:after"],
             {"only_moved": True}),
    "cancel": (["cancel:before kill:source", "cancel:before kill:target kill:backup", "cancel:after kill:source kill:backup",
                "cancel:before kill:coordinator pause:source", "cancel:after cut:target"], {}),
    "steer": (["steer:before kill:source kill:target", "steer:before kill:backup kill:backup2", "steer:after pause:source",
               "steer:before cut:backup kill:coordinator", "steer:before cancel:after power:target"], {}),
    "trust": (["!", "cancel:before !", "new-backups| !", "steer:before !", "new-backups| cancel:before !"], {"no_disk": True}),
    "sigterm": (["term:source", "term:target kill:backup", "term:source term:target kill:backup", "term:backup kill:coordinator",
                 "still| @leave"], SLOW),
    "sigterm-no-disk": (["term:source kill:backup kill:backup2", "term:source term:backup term:backup2", "term:target cut:source",
                         "term:source kill:coordinator", "still| @leave"], SLOW | {"no_disk": True}),
    "roll": (["still| @roll"], SLOW | {"servers": 5, "bench": 3000, "gentle": True}),
    "roll-no-disk": (["still| @roll"], SLOW | {"servers": 4, "bench": 3000, "gentle": True, "no_disk": True}),
    "roll-killed": (["still| @roll killed"], SLOW | {"servers": 5, "no_disk": True}),
    "blips": (["@blips source backup", "@blips source target", "@blips target backup"] * 2, {}),
    "blips-slow": (["@blips source backup", "@blips target coordinator", "still| @blips backup backup2", "@blips source target"], SLOW | {"expiry": True}),
    "blip-layout": (["still| @blip pause", "still| @blip cut", "still| @blip pause"], {}),
    "storm": (["@blips source target backup backup2 coordinator etcd"] * 2, {}),
    "limp-cpu": (["still| @limp source cpu 10", "ownership-first| @limp target cpu 4", "copy-first| @limp backup cpu 30"], {}),
    "limp-loss": (["still| @limp backup loss 3", "ownership-first| @limp source loss 15", "through-backups| @limp target loss 5"], {}),
    "limp-peers": (["still| @limp source peers 1", "ownership-first| @limp target peers 5", "copy-first| @limp backup peers 2"], {}),
    "limp-link": (["still| @limp source link 1", "ownership-first| @limp target link 5", "copy-first| @limp backup link 20"], {}),
    "slow-pulls": ([f"new-backups+ownership-first| @stutter {then}" for then in ("", "cancel:before", "kill:target kill:source")], {"expiry": True}),
    "overload": (["still| @overload", "default| @overload", "ownership-first| @overload"], {"flood": True, "no_disk": True, "think": 0.015}),
    "large-writes": (["still| @overload", "default| @overload"], {"heavy": True, "link": 200, "no_disk": True}),
    "full-disk": (["still| @full_disk"], {"small_disks": True, "servers": 5}),
    "tight": (["still| kill:source kill:backup", "kill:source kill:target"], {"memory": "128M", "fill": 0.69, "servers": 5, "hold": 8, "mode": "default"}),
    "brim": (["pause:source", "kill:target", "still| @blips source backup", "kill:source kill:backup"], {"memory": "96M", "fill": 1, "oom_serves": True, "servers": 5, "mode": "default"}),
    "fills-up": (["ownership-first| @fill_up", "@fill_up kill:source", "@fill_up pause:backup kill:target"],
                 {"memory": "96M", "fill": 0.55, "oom_serves": True, "servers": 6, "max_rate": "1M", "think": 0.01}),
    "shutdown": (["@shutdown", "@shutdown everything cancel", "@shutdown everything wipe"], {}),
    "power-cut": (["new-backups|", "@power_cut", "kill:backup kill:backup2", "@power_cut"], {}),
    "many-tablets": (["still| kill:source kill:backup", "still| power:source power:backup", "still| kill:source kill:coordinator"],
                     {"tablets": 6000, "servers": 5, "think": 0.012, "hold": 5}),
    "many-tablets-slow": (["still| kill:source kill:backup"], {"tablets": 6000, "servers": 5, "think": 0.012, "hold": 5, "link": 100}),
    "five-etcd": (["kill:etcd kill:etcd2", "kill:etcd kill:etcd2 / kill:owner kill:member", "power:etcd power:etcd2 // kill:owner kill:coordinator",
                   "cut:etcd cut:etcd2 cut:coordinator"], {"etcds": 5}),
    "headless": (["@headless", "still| @headless"], {}),
    "etcd-lost": (["still| @etcd_lost", "kill:source kill:target"], {}),
    "sweeps": (["", "kill:source kill:target", "pause:target", "kill:target kill:backup"], {"sweeps": True}),

    "machines": (["@machines kill:source kill:backup", "@machines power:source power:target", "@machines cut:source pause:backup",
                  "still| @leave_machine"], LIGHT | {"servers": 12, "per_machine": 2, "threads": 1}),
    "three-machines": (["still| @machines kill:source", "still| @machines kill:source kill:backup", "still| @machines power:backup",
                        "still| @machines bounce:source bounce:backup2"], LIGHT | {"servers": 9, "per_machine": 3, "threads": 1}),
    "zones": (["still| @zone kill", "still| @zone power"], LIGHT | {"servers": 9, "zones": 3, "threads": 1}),
    "recover-faults": (["@recover_amid kill:source", "still| @recover_amid kill:backup kill:backup2", "still| @recover_amid kill:coordinator pause:source"], LIGHT | REFILL),
    "recover-cuts": (["still| @recover_amid move cut:source cut:backup cut:backup2", "@recover_amid move power:source power:backup",
                      "kill:source kill:backup"], LIGHT | REFILL),
    "power-cuts": (["@cut_again during", "still| @cut_again after", "still| @cut_again during"], LIGHT | REFILL),
    "loss-faults": (["still| @accept_amid old kill:backup kill:backup2", "still| @accept_amid old move cut:source", "still| @accept_amid wake kill:source",
                     "kill:source kill:target"], LIGHT | REFILL),
    "loss-in-move": (["new-backups+ownership-first| @accept_amid empty", "new-backups+ownership-first| @accept_amid wake pause:source",
                      "new-backups+ownership-first| @accept_amid late move cut:source", "kill:source kill:target"], LIGHT | REFILL),
    "long-pause": (["@long_pause source target"], LIGHT | {"think": 0.03}),
    "long-pause-proxy": (["still| @long_pause source proxy"], LIGHT | {"think": 0.03}),
    "clock-steps": (["@step backup=86400 target=-3600 kill:source", "@step source=3600 coordinator=-86400 proxy=3600",
                     "@step source=-3600 backup=3600 bounce:backup pause:source"], LIGHT | {"clocks": True, "repeat_within": 30}),
    "clock-expiry": (["still| @step source=3600 kill:source", "@step target=-3600 backup=3600", "still| @step backup=-3600 backup2=-3600 kill:source"],
                     LIGHT | {"clocks": True, "expiry": True}),
    "node-sweeps": (["ownership-first|", "pause:source", "kill:source kill:target", "still| @churn cut:source", "still| @churn bounce:source"],
                    LIGHT | {"node_sweeps": True, "keys": 1000}),
    "node-sweeps-roll": (["still| @roll"], LIGHT | {"node_sweeps": True, "keys": 1000, "servers": 5}),
    "node-flush": (["still| @churn", "still| @churn kill:source kill:backup", "still| @churn pause:source", "still| @churn bounce:source",
                    "still| @churn cut:source"], {"flushes": True, "keys": 100}),
    "clock-rates": (["still| @drift source cut:source", "@drift target cut:target", "still| @drift backup cut:backup", "@drift source+backup cut:source cut:backup",
                     "still| @drift source pause:source", "@drift backup deaf:backup kill:source", "still| @drift coordinator cut:coordinator cut:source",
                     "@drift source bounce:source bounce:backup"], {"rates": 0.02, "think": 0.012, "probes": 6, "keys": 3000, "max_rate": "1M", "expiry": True, "repeat_within": 55}),
    "clock-rates-random": (None, LIGHT | {"rates": 0.02, "expiry": True, "balancer": True, "think": 0.012}),
    "clock-rates-blips": (["@blips source backup", "@blips source target", "@blips target coordinator"] * 2, LIGHT | {"rates": 0.02, "think": 0.012}),
    "clock-rates-long": (["still| @long_pause source proxy"], LIGHT | {"think": 0.03, "rates": 0.02, "repeat_within": 57}),
    "clock-rates-wild": (["still| @drift source cut:source", "still| @drift backup cut:backup", "@drift source+backup cut:source cut:backup"], LIGHT | {"rates": 0.02}),
    "merges": (["still| @merges"], LIGHT | {"think": 0.012}),
    "merges-faults": (["still| @merges kill:source pause:backup cut:source kill:coordinator kill:source+kill:backup power:backup+pause:source bounce:source"], LIGHT | {"think": 0.012}),
    "merges-stutter": (["still| @merges stutter"], LIGHT | {"think": 0.012, "expiry": True, "rates": 0.02}),
    "witness": (["kill:source", "kill:backup pause:source", "bounce:source bounce:target", "kill:source cut:backup"], LIGHT | {"spare_witness": True}),
    "waitaof": (["still| @blips backup backup2", "still| deaf:backup", "still| @maintenance backup kill pause:backup2", "still| @restart backup cut:backup2"],
                SYNCED | {"hold": 1, "dirs": "old"}),
    "waitaof-cuts": (["still| @power_cut", "new-backups+ownership-first| @power_cut"], SYNCED),
    "absences": (["still| @restart source kill:backup kill:backup2", "still| @maintenance source term power:backup", "still| @restart_all"],
                 SYNCED | {"servers": 5}),
    "absences-wide": (["still| @restart source kill:backup kill:backup2"] * 2, SYNCED | {"servers": 7}),
    "absences-machines": (["still| @restart source kill:backup kill:backup2", "still| @maintenance backup term kill:coordinator"],
                          LIGHT | {"servers": 6, "per_machine": 2, "threads": 1, "memory": "128M", "fill": 0.55, "dirs": "empty"}),
    "upgrade": (["still| @swap new kill:source+kill:target", "still| @swap old pause:source"], LIGHT | {"upgrade": True, "servers": 5}),
}
