"""Reads `gimbal changes` as docs/data.md tells a consumer to."""

import base64
import copy
import json
import subprocess

from .process import wait_until
from .resp import key_in


class Feed:
    """A reader with a cursor, and a copy of the data that is made from its output."""

    def __init__(self, cluster, *flags, name="feed"):
        self._cluster, self._name, self._outputs = cluster, name, []
        self.cursor = cluster.folder / f"{name}.cursor"
        servers = ",".join(server.address for server in cluster.servers)
        self._command = ["changes", "--servers", servers, "--cursor", self.cursor, *flags]
        self.process, self.errors = None, cluster.folder / f"{name}.errors"
        # Each key's line, with any edit applied. Lists are by position, and sets have no values.
        self.keys = {}
        self.writes, self.gaps, self._versions, self._seen = [], [], {}, {}
        cluster._to_close.append(self)

    def start(self, *flags):
        self._outputs.append(self._cluster.folder / f"{self._name}-{len(self._outputs)}.jsonl")
        with self._outputs[-1].open("w") as output, self.errors.open("w") as errors:
            command = self._cluster.admin_host.command(
                self._cluster.program, *self._command, *flags
            )
            self.process = subprocess.Popen(command, stdout=output, stderr=errors)
        return self

    def wait_up_to_date(self):
        wait_until(lambda: "Up to date" in self.errors.read_text(), "the reader to catch up")

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def catch_up(self, *flags, exit_code=0):
        """Returns the writes that are new."""
        self.close()
        self.start("--once", *flags)
        wait_until(lambda: self.process.poll() is not None, "the reader to exit")
        assert self.process.returncode == exit_code, self.errors.read_text()
        known = len(self.writes)
        while self._outputs:
            batch = []
            # A reader that was killed may have left half a line, or half a batch.
            for line in self._outputs.pop(0).read_text().split("\n")[:-1]:
                batch.append(json.loads(line))
                if not batch[-1].get("more"):
                    self._take(batch)
                    batch = []
        return self.writes[known:]

    def _take(self, batch):
        slot, version, event = batch[0]["slot"], batch[0]["version"], batch[0].get("event")
        if event == "gap":
            return self.gaps.append(slot)
        if event == "snapshot":
            if slot in self._versions:
                self.keys = {key: line for key, line in self.keys.items() if line["slot"] != slot}
            batch = batch[1:]
        elif version <= self._versions.get(slot, 0):
            assert self._seen[slot, version] == batch, "a repeat differs, or came out of order"
            return
        else:
            self._seen[slot, version] = batch
            self.writes.append(batch)
        self._versions[slot] = version
        for key, outcome in [(text_of(line["key"]), self._outcome(line)) for line in batch]:
            self.keys[key] = outcome
            if outcome["type"] == "none":
                del self.keys[key]

    def _outcome(self, line):
        kind, edit = line["type"], line.get("edit")
        given = edit["set"] if edit else line["value"]
        if kind == "list" and not edit:
            given = zip(line.get("positions", range(len(given))), given)
        old = (
            self.keys[text_of(edit.get("from", line["key"]))]
            if edit
            else {"value": {}, "deadlines": {}}
        )
        value, deadlines = copy.copy(old["value"]), dict(old["deadlines"])
        if kind == "string" and edit:
            value = value.ljust(edit.get("length", 0), "\0")
            for offset, piece in given:
                value = value[:offset] + text_of(piece) + value[offset + len(text_of(piece)):]
        elif kind in ("string", "none"):
            value = text_of(given)
        else:
            added = dict.fromkeys(map(text_of, given)) if kind == "set" else by_name(given)
            if kind == "zset":
                added = {name: float(score) for name, score in added.items()}
            expired = [
                name for name, at in deadlines.items() if at <= edit.get("expired_through", 0)
            ]
            for name in [*expired, *map(text_of, edit["remove"] if edit else [])]:
                del value[name]
            deadlines = {
                name: at for name, at in deadlines.items() if name in value and name not in added
            }
            deadlines.update(by_name(line.get("fields_expire_at", {})))
            value.update(added)
        return {**line, "value": value, "deadlines": deadlines}

    def contents(self, key):
        """As contents_of() gives them."""
        line = self.keys.get(key, {"type": "none", "value": None, "deadlines": {}})
        value = (
            [item for _, item in sorted(line["value"].items())]
            if line["type"] == "list"
            else line["value"]
        )
        return line["type"], value, line.get("expires_at"), line["deadlines"]


def text_of(value):
    """Bytes as the harness's client gives them: a character for each."""
    if isinstance(value, dict):
        return base64.b64decode(value["base64"]).decode("latin-1")
    return value.encode().decode("latin-1") if isinstance(value, str) else value


def by_name(pairs):
    return {
        text_of(name): text_of(value)
        for name, value in (pairs.items() if isinstance(pairs, dict) else pairs)
    }


def contents_of(client, key):
    """A key's type, value, deadline and fields' deadlines."""
    kind, value, deadlines = client.call("TYPE", key), None, {}
    if kind == "string":
        value = client.call("GET", key)
    elif kind == "list":
        value = client.call("LRANGE", key, 0, -1)
    elif kind == "set":
        value = dict.fromkeys(client.call("SMEMBERS", key))
    elif kind == "zset":
        flat = client.call("ZRANGE", key, 0, -1, "WITHSCORES")
        value = dict(zip(flat[::2], map(float, flat[1::2])))
    elif kind == "hash":
        flat = client.call("HGETALL", key)
        value = dict(zip(flat[::2], flat[1::2]))
        times = client.call(
            "HPEXPIRETIME", key, "FIELDS", len(value), *(name.encode("latin-1") for name in value)
        )
        deadlines = {name: at for name, at in zip(value, times) if at > 0}
    deadline = client.call("PEXPIRETIME", key)
    return kind, value, deadline if deadline > 0 else None, deadlines


def change_at_random(client, draw):
    """Values cross the size at which they move into pages, and are renamed."""
    kind = draw.choice("hzslb")
    key, other = (key_in(7, kind + str(number)) for number in draw.sample(range(2), 2))
    names = [f"name-{draw.randrange(900)}" for _ in range(draw.choice([1, 3, 250]))]
    if draw.random() < 0.15:
        return client.call(
            *draw.choice(
                [
                    ("RENAME", key, other),
                    ("COPY", key, other, "REPLACE"),
                    ("DEL", key),
                    ("EXPIRE", key, 9999),
                ]
            )
        )
    client.call(
        *draw.choice(
            {
                "h": [
                    ("HSET", key, *(word for name in names for word in (name, draw.randbytes(9)))),
                    ("HDEL", key, *names),
                    ("HPEXPIRE", key, draw.choice([1, 9_999_000]), "FIELDS", len(names), *names),
                ],
                "z": [
                    ("ZADD", key, *(word for name in names for word in (draw.random(), name))),
                    ("ZPOPMIN", key, 9),
                ],
                "s": [("SADD", key, *names), ("SPOP", key, 20), ("SUNIONSTORE", key, key, other)],
                "l": [
                    ("LPUSH", key, *names),
                    ("RPOP", key, 30),
                    ("LINSERT", key, "BEFORE", names[0], "new"),
                    ("LMOVE", key, other, "LEFT", "RIGHT"),
                ],
                "b": [
                    ("SETBIT", key, draw.randrange(40_000), 1),
                    ("BITFIELD", key, "SET", "u32", 1910, draw.randrange(99)),
                ],
            }[kind]
        )
    )
