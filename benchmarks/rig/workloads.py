"""The workloads that benchmarks name. Each is a set of records, and the traffic that they get."""

import dataclasses

KEY_BYTES = 22


@dataclasses.dataclass(frozen=True)
class Records:
    """Workloads with the same records can take turns on one loaded cluster."""

    count: int
    value_sizes: str
    mean_value_bytes: int
    transient: float = 0
    hashes_per_slot: int = 0

    def scaled(self, scale):
        return dataclasses.replace(self, count=round(self.count * scale))

    @property
    def bytes(self):
        return self.count * (KEY_BYTES + self.mean_value_bytes)

    @property
    def flags(self):
        shape = ["--hashes-per-slot", self.hashes_per_slot] if self.hashes_per_slot else ["--transient", self.transient]
        return ["--keys", self.count, "--value-size", self.value_sizes, *shape]


@dataclasses.dataclass(frozen=True)
class Workload:
    records: Records
    traffic: str

    @property
    def flags(self):
        return self.traffic.split()


PROFILES = Records(30_000_000, "200", 200)

WORKLOADS = {
    # The standard three read eight keys for each that they overwrite.
    "zipf": Workload(PROFILES, "--zipf 0.99"),
    "uniform": Workload(PROFILES, ""),
    "auction": Workload(PROFILES, "--auction 40 --zipf 0.8"),
    # A few very hot keys, which change every two seconds, and many lookups that find nothing.
    "viral": Workload(PROFILES, "--zipf 1.2 --shift-every 2 --absent 0.3 --batch 4 --writes 0.05"),
    # Auctions in which nine lookups in ten find nothing.
    "absent": Workload(PROFILES, "--auction 40 --zipf 0.8 --absent 0.9"),
    # Each slot is one hash, whose fields are the records.
    "hashes": Workload(dataclasses.replace(PROFILES, hashes_per_slot=1), "--auction 40 --zipf 0.8"),
    # Tiny records in deep pipelines, half of them writes.
    "counters": Workload(Records(40_000_000, "20-60", 40, transient=0.2),
                         "--batch 100 --writes 0.5 --zipf 0.6 --deletes 0.1 --expiring 0.5 --ttl 5"),
    # Most keys are created, refreshed with an expiry, and deleted or left to expire.
    "carts": Workload(Records(6_000_000, "300-2000", 1150, transient=0.8),
                      "--zipf 0.9 --writes 0.4 --deletes 0.25 --expiring 0.5 --ttl 2"),
    # Large values, with a long tail of very large ones.
    "blobs": Workload(Records(600_000, "1000-8000:90,16000-64000:9.5,200000-1000000:0.5", 10_850, transient=0.3),
                      "--zipf 0.5 --writes 0.2 --deletes 0.4 --expiring 0.2"),
    # Wide reads of records whose sizes differ a hundredfold, and change with each write.
    "feeds": Workload(Records(12_000_000, "40-200:8,500-4000:2", 546, transient=0.1),
                      "--auction 200 --zipf 0.7 --writes 0.05 --absent 0.1"),
}
