"""Reads the file that `gimbal accept-loss` saves, as the reads that its records amount to."""
import pathlib
import struct
from typing import Any, Iterator

import client

FRAME_HEAD, PAYLOAD_HEAD, RECORD_HEAD = 20, 13, 13
HASH, EXPIRES, NOT_A_USERS = 2, 1 << 56, 1 << 55 | 1 << 58
DELETED = 1  # in place of a time of expiry

Value = str | dict[str, str] | None


def fields_of(data: bytes) -> dict[str, str]:
    words, at = [], 0
    while at < len(data):
        size = shift = 0
        while True:
            size, shift, at = size | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                break
        words.append(data[at:at + size].decode("latin1"))
        at += size
    return dict(zip(words[::2], words[1::2]))


def records_of(run: bytes) -> Iterator[tuple[str, int, Value]]:
    at = 0
    while at < len(run):
        head = int.from_bytes(run[at:at + 8], "little")
        value_size, key_size = divmod(int.from_bytes(run[at + 8:at + 13], "little"), 1 << 17)
        at += RECORD_HEAD + 8 * bool(head & EXPIRES)
        deleted = head & EXPIRES and int.from_bytes(run[at - 8:at], "little") == DELETED
        key, data = run[at:at + key_size], run[at + key_size:at + key_size + value_size]
        at += key_size + value_size
        if not head & NOT_A_USERS:
            is_hash = head >> 53 & 3 == HASH
            value: Any = fields_of(data) if is_hash else data.decode("latin1")
            yield key.decode("latin1"), head % (1 << 53), None if deleted else value


def records_in(path: pathlib.Path) -> Iterator[tuple[str, int, Value]]:
    data, at = path.read_bytes(), 0
    while at < len(data):
        kind, _, size = struct.unpack_from("<4sII", data, at)
        if kind != b"GMBK":
            raise ValueError(f"{path} has no frame at byte {at}")
        at += FRAME_HEAD
        yield from records_of(data[at + PAYLOAD_HEAD:at + size])
        at += size


def as_read(key: str, value: Any, twin: Any) -> dict[str, Any]:
    """What a read of the key would record. A pair's second key has the value `twin`."""
    shape, fields = client.shape(key), value if isinstance(value, dict) else {}
    if not shape:
        return client.outcome("get", value, True)
    reply = {"pair": [value, twin], "hash": [fields.get("a"), fields.get("b")],
             "count": value, "tally": fields.get("n")}[shape]
    return client.compound_outcome({"f": "get", "k": key}, [reply])


def reads(paths: list[pathlib.Path]) -> dict[str, dict[str, Any]]:
    newest: dict[str, tuple[int, Value]] = {}
    for path in paths:
        for key, version, value in records_in(path):
            if version > newest.get(key, (0, None))[0]:
                newest[key] = version, value
    result = {}
    for key in {k.removesuffix("'") for k in newest}:
        version, value = newest.get(key, (0, None))
        result[key] = as_read(key, value, newest.get(key + "'", (0, None))[1])
        if value is not None and not client.shape(key):
            result[key]["ver"] = version
    return result
