#!/usr/bin/python3
"""A backup of 0.1.0 has each slot's records all over the file. With a salvage or any second file, `gimbal restore` reads that whole span
again for every slot, so it does not end in any useful time. In the control 0.2.0 takes the backup."""
# Heavy: it keeps a core busy for over a minute
# Takes: 90 s
# Needs: OLD_GIMBAL
from rig_tools import *

program = GIMBAL if CONTROL else OLD_GIMBAL
with Local(servers=3, program=program) as cluster:
    must("backup", empty := f"{cluster.dir}/empty.gimbal", *SERVERS, program=program)
    tags = {slot_of(tag): tag for tag in range(200_000)}
    with open(path := f"{cluster.dir}/commands.txt", "w") as file:
        for tag in tags.values():
            print("MSET", *(f"{{{tag}}}{i} 1" for i in range(200)), file=file)
    must("import", "--file", path, *SERVERS, program=program)
    saved = must("backup", backup := f"{cluster.dir}/monday.gimbal", *SERVERS, program=program)
    assert cluster.upgrade()[0] == 0

    def restore(*files, patience):
        began = time.time()
        with contextlib.suppress(subprocess.TimeoutExpired):
            must("restore", *files, "--keep-newer", "--slots", "0-16383", *SERVERS, timeout=patience)
            return round(time.time() - began, 1)

    alone = restore(backup, patience=60)
    together = restore(empty, backup, patience=(patience := max(30, 8 * alone)))
verdict(together is None, f"{saved} Alone it is restored in {alone} s; beside an empty file "
                          f"{f'in {together} s' if together else f'not in {patience} s'}")
