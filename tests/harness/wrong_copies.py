"""Gives a server copies that differ from the others', as a bug of 0.2.0 could."""

import ctypes
import struct

FRAME_HEAD = struct.Struct("<4sIIQ")


def replace_in_frames(path, old, new):
    """Leaves the file sound, so that its server loads a wrong copy."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    xxh3.restype = ctypes.c_uint64
    data, at = bytearray(path.read_bytes().replace(old, new)), 0
    while data[at:at + 4] == b"GMLG":
        kind, number, size, _ = FRAME_HEAD.unpack_from(data, at)
        payload = bytes(data[at + FRAME_HEAD.size:at + FRAME_HEAD.size + size])
        FRAME_HEAD.pack_into(data, at, kind, number, size, xxh3(payload, size, number))
        at += FRAME_HEAD.size + size
    path.write_bytes(data)


def spoil_copies(cluster, name, old, new):
    """Stops the cluster, changes those bytes on that server's disk, and starts it again."""
    cluster.admin("shutdown")
    for server in cluster.servers:
        server.wait()
    for path in (cluster.folder / name).glob("*/*.log"):
        replace_in_frames(path, old, new)
    for server in cluster.servers:
        server.start()
    cluster.wait_admitted()
    cluster.wait_settled()
