"""A cell is one row of the results: a case, a workload, a client and a way of moving."""

import argparse
import dataclasses
import re

from ..rig.generator import size
from ..rig.workloads import WORKLOADS

# In the even layout every server owns one share. In the skewed one, half of the last server's is with the first.
EVEN, SKEWED = "even", "skewed"

# Each case's layout before its move, and its usual load in percent of saturation.
CASES = {"relief": (SKEWED, 50), "loaded": (EVEN, 50), "emergency": (EVEN, 120), "repair": (EVEN, 50)}
WAYS = ("ownership-first", "through-backups", "copy-first", "new-backups")


@dataclasses.dataclass(frozen=True)
class Cell:
    name: str
    case: str
    percent: int
    workload: str = "auction"
    client: str = "stock"
    ways: tuple = ()
    disk: bool = False
    maps: int = 56
    moves: int = 0
    rate: int = 0

    @classmethod
    def parse(cls, name):
        first, *words = name.split("/")
        case, percent = re.fullmatch(r"(.*?)(\d*)", first).groups()
        if case not in CASES:
            raise argparse.ArgumentTypeError(f"{name}: a cell begins with one of {', '.join(CASES)}")
        fields = {"percent": int(percent or CASES[case][1]), "ways": tuple(word for word in words if word in WAYS)}
        for word in words:
            setting, _, number = word.partition("=")
            if word in WORKLOADS:
                fields["workload"] = word
            elif word in ("stock", "gimbal"):
                fields["client"] = word
            elif word == "disk":
                fields["disk"] = True
            elif setting in ("maps", "moves", "rate") and number:
                fields[setting] = size(number)
            elif word not in (*WAYS, ""):
                raise argparse.ArgumentTypeError(f"{name}: '{word}' means nothing in a cell")
        return cls("/".join(filter(None, [first, *words])), case, **fields)

    @property
    def layout(self):
        return CASES[self.case][0]

    @property
    def is_hot(self):
        return self.case == "emergency"

    @property
    def saturation_name(self):
        return f"{self.workload}/{'hot' if self.is_hot else self.layout}"

    @property
    def records(self):
        return WORKLOADS[self.workload].records

    @property
    def cluster_kind(self):
        """Cells that agree in this can share a cluster."""
        return self.records, self.disk

    @property
    def traffic_kind(self):
        """Cells that agree in this as well can share a run of the generator."""
        return self.workload, self.client, self.maps, self.is_hot

    @property
    def bound(self):
        return 1.2 if self.client == "gimbal" and "ownership-first" in self.ways else 1.5
