#!/usr/bin/python3
"""Two processes keep sending TLS hellos to a server's port, and never go on. A user's new connections then take over 2 s, or fail.
CONTROL=1 sends twenty a second."""
# Takes: 15 s
# Heavy: the flood takes three cores
import collections, multiprocessing
from rig_access import *


def flood(hello):
    waiting = collections.deque()
    while True:
        with contextlib.suppress(OSError):
            waiting.append(socket.create_connection(("127.0.0.1", PORT), 1))
            waiting[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            waiting[-1].send(hello)
        if len(waiting) > 3000:
            waiting.popleft().close()
        if CONTROL:
            time.sleep(0.1)


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
with Cluster("--secure", "--no-disk", servers=3) as cluster:
    context, hello = ssl.create_default_context(), ssl.MemoryBIO()
    context.set_ecdh_curve("secp384r1")
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="127.0.0.1").do_handshake()
    floods = [multiprocessing.Process(target=flood, args=[message], daemon=True) for message in [hello.read()] * 2]
    for process in floods:
        process.start()
    time.sleep(2)
    tries, kept_out, until = 0, 0, time.time() + 8
    while (began := time.time()) < until:
        try:
            with log_in(cluster, PORT, "default", timeout=2):
                kept_out += time.time() - began > 2
        except OSError:
            kept_out += 1
        tries += 1
        time.sleep(0.1)
    for process in floods:
        process.kill()
verdict(kept_out > 0, f"{kept_out} of {tries} logins failed, or took over 2 s")
