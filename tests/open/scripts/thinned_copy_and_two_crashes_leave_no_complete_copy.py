#!/usr/bin/python3
"""A slot takes 78% of a server, and half of its keys are overwritten while one member is paused. As that one comes back the owner crashes, and
a moment later the other member. Both are started again, empty and with room for the slot. They are not recruited, and the tablet keeps
no complete copy. CONTROL=1 lets the member catch up before the second crash. LATE=1 crashes both only once it is thinning."""
# Takes: 35 s
from rig_moves import *
import re

with Farm(servers=3, spare=2, memory=["128M"] * 3 + ["80M"] * 2) as farm:
    tablet = lambda: farm.tablets(0, 0)[0]
    owner, other, away = members(tablet())
    keys, client = [f"{{{TAGS[0]}}}{i:07}" for i in range(25659)], farm.client()

    def put(keys, value, client=client):
        return {reply[:4] for at in range(0, len(keys), 100) for reply in client.many([("SET", key, value) for key in keys[at:at + 100]], 5)}

    put(keys, "v" * 4000) == {"+OK"} or give_up("a write was refused")
    time.sleep(2)
    farm.signal(signal.SIGSTOP, away)
    wait_until(lambda: away not in members(tablet()), 20) or give_up("it did not leave")
    put(keys[::2], "w" * 4000)
    stop = threading.Event()

    def write(client=farm.client()):
        while not stop.wait(0.01):
            put(random.sample(keys, 20), "x" * 4000, client)

    threading.Thread(target=write, daemon=True).start()
    farm.signal(signal.SIGCONT, away)
    wait_until(lambda: away in members(t := tablet()) and t["started"], 20, 0.002) or give_up("it was not taken back")
    os.environ.get("LATE") or farm.kill(owner)
    with Wire(farm.address[away]) as wire:
        used = lambda: int(re.search(rb"used_memory:(\d+)", wire.call("INFO", "memory"))[1]) / 2**27
        wait_until(lambda: used() > 0.905, 10, 0.002) or give_up("it did not begin to thin")
    time.sleep(0.02)
    os.environ.get("CONTROL") and wait_until(lambda: away not in tablet()["filling"], 20)
    farm.kill(other, owner)
    time.sleep(3)
    stop.set()
    farm.start(owner, other)
    wait_until(farm.settled, 20)
    print(farm.run("status")[1])
    client.reload()
    verdict(tablet()["copies_missing"] == 3, f"20 s after both are back the tablet has {3 - tablet()['copies_missing']} complete copies, "
            f"and an overwrite gets {put(keys[1:400:2], 'x' * 4000)}")
