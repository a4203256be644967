"""A case says what moves, under what traffic, on what kind of cluster."""

import argparse
import dataclasses
from typing import Any

from ..rig.generator import size
from ..rig.workloads import WORKLOADS

# Each kind, and the megabytes that one of its moves takes unless the case says otherwise.
KINDS = {"short": 100, "long": 2000, "whole": 2000, "each": 500, "drain": 500, "grow": 500}
CHOICES = {
    "workload": tuple(WORKLOADS),
    "client": ("stock", "gimbal", "proxy"),
    "way": ("ownership-first", "copy-first", "through-backups"),
}
SWITCHES = ("disk", "tls", "cold", "new-backups")
NUMBERS = ("rate", "busy", "mb", "cap", "waves", "ranges", "maps", "link", "moves")


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    kind: str
    mb: int
    workload: str = "auction"
    client: str = "stock"
    way: str = ""
    disk: bool = False
    tls: bool = False
    cold: bool = False
    new_backups: bool = False
    # Keys a second. At 0, the rate is the one that keeps the hottest shard `busy` percent busy.
    rate: int = 0
    busy: int = 60
    # The most megabytes a second, or 0 for no limit.
    cap: int = 0
    # At 0, the coordinator chooses.
    waves: int = 0
    ranges: int = 1
    maps: int = 48
    # How many of the kind `each` must count.
    moves: int = 30
    # Megabytes a second to and from each server, or 0 for loopback.
    link: int = 0

    @classmethod
    def parse(cls, name: str) -> "Case":
        kind, *words = name.rstrip("/").split("/")
        if kind not in KINDS:
            raise argparse.ArgumentTypeError(f"{name}: a case begins with {', '.join(KINDS)}")
        fields: dict[str, Any] = {"mb": KINDS[kind]}
        for word in filter(None, words):
            setting, _, number = word.partition("=")
            if choice := next((key for key, known in CHOICES.items() if word in known), None):
                fields[choice] = word
            elif word in SWITCHES:
                fields[word.replace("-", "_")] = True
            elif setting in NUMBERS and number and size(number) > 0:
                fields[setting] = size(number)
            else:
                raise argparse.ArgumentTypeError(f"{name}: '{word}' means nothing in a case")
        if "link" in fields and "tls" in fields:
            raise argparse.ArgumentTypeError(f"{name}: tls works only on loopback")
        return cls("/".join(filter(None, [kind, *words])), kind, **fields)

    @property
    def move_fields(self) -> dict:
        """For POST /v1/moves."""
        fields = {"way": self.way, "waves": self.waves, "new_backups": self.new_backups,
                  "max_rate": self.cap * 1_000_000}
        return {name: value for name, value in fields.items() if value}
