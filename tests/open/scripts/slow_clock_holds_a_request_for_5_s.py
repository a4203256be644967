#!/usr/bin/python3
"""A server is cut off, and its monotonic clock runs at 0.3 of the true rate. It holds a write for over 2 s. CONTROL=1 leaves the clock alone."""
# Takes: 15 s
# Needs: TUN
from rig_network import *

RATES = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../tools/promises/rates.c")


class WithARate(Site):
    def boot(self):
        sh(f"cc -shared -fPIC -o {self.dir}/rates.so {RATES}")
        with open(f"{self.dir}/pieces", "wb") as file:
            file.write(struct.pack("qqqd", 1, 0, 0, 1).ljust(1 << 16, b"\0"))
        super().boot()

    def command(self, name):
        return f"env LD_PRELOAD={self.dir}/rates.so CLOCK_PIECES={self.dir}/pieces " * (name == "s1") + super().command(name)

    def set_rate(self, rate):
        now, fd = time.clock_gettime_ns(time.CLOCK_BOOTTIME), os.open(f"{self.dir}/pieces", os.O_WRONLY)
        os.pwrite(fd, struct.pack("qqd", now, now, rate), 32)
        os.pwrite(fd, struct.pack("q", 2), 0)


with WithARate(servers=3, coordinators=1, etcds=1) as site:
    link = site.connect("s1", timeout=10)
    key = next(key for key in map(str, range(100)) if link.call("SET", key, "v") == "+OK")
    site.power_off("s2", "s3", "c1")
    site.set_rate(1 if CONTROL else 0.3)
    began = time.monotonic()
    reply = link.call("SET", key, "w")
    took = time.monotonic() - began
verdict(took > 2, f"the write got {reply} after {took:.1f} s")
