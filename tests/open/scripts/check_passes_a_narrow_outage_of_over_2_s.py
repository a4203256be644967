#!/usr/bin/python3
"""64 slots of an imitated server serve nothing for 2.2 s; it holds their requests for up to 1.4 s, as Gimbal's do.
`gimbal check` says that the 2 s were kept. CONTROL=1 has an outage of 4 s."""
# Takes: 8 s
import queue
from rig_operations import *

OUTAGE, met = 4 if CONTROL else 2.2, []


class HoldingRedis(FakeRedis):
    def serve(self, connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=self.reply_in_order, args=[connection, requests := queue.Queue()], daemon=True).start()
        with connection.makefile("rb") as file, contextlib.suppress(OSError):
            while line := file.readline():
                words = [file.read(int(file.readline()[1:]) + 2)[:-2] for _ in range(int(line[1:]))]
                now, left = time.time(), 0
                if words[0] != b"CLUSTER" and words[1:] and slot_of(words[1]) < 64 and now > start + 2:
                    met.append(now)
                    left = met[0] + OUTAGE - now
                if left <= 0:
                    with self.lock:
                        requests.put((now, self.answer(words)))
                else:
                    requests.put((now + min(left, 1.4), b"-TRYAGAIN 50 no owner" if left > 1.4 else words))

    def reply_in_order(self, connection, requests):
        with contextlib.suppress(OSError):
            while True:
                due, reply = requests.get()
                time.sleep(max(0, due - time.time()))
                with self.lock:
                    reply = self.answer(reply) if isinstance(reply, list) else reply
                connection.sendall(reply + b"\r\n")


start = time.time()
check = HoldingRedis(lambda words: None).check("--seconds", 7, "--rate", 2000)
lines = [" ".join(line.split()) for line in check.communicate(timeout=60)[0].splitlines()]
if not met or [line for line in lines if "BROKEN" in line and not line.startswith("available")]:
    give_up("; ".join(lines))
verdict(check.returncode == 0, f"after an outage of {OUTAGE} s from the first request that met it: " +
        "; ".join(line for line in lines if line.startswith("available ") or "outage" in line))
