#!/usr/bin/python3
"""Only three invisible characters are refused in a settings file. With any other after `data-dir`, or with a word processor's
quotes around it, the server starts on a new, empty folder. The control has U+00A0, which is refused."""
# Takes: 1 s
from rig_tools import *

FORMS = ["data\u00a0".encode()] if CONTROL else [b"data\xa0"] + [
    text.encode() for text in ("data\u202f", "data\u2009", "data\u3000", "data\u2060", "\u202adata", "\u201cdata\u201d")]
taken = []
for form in FORMS:
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/conf", "wb") as file:
            file.write(b"name = s1\nthreads = 1\nmemory = 64M\nport = %d\ncoordinators = 127.0.0.1:%d\ndata-dir = %s\n" % (PORT, PORT + 400, form))
        server = subprocess.Popen([GIMBAL, "server", "--config", "conf"], cwd=folder, stderr=subprocess.DEVNULL)
        wait_for("the start or the refusal", lambda: server.poll() is not None or len(os.listdir(folder)) > 1)
        server.kill(), server.wait()
        taken += [name for name in os.listdir(folder) if name not in ("conf", "data")]
verdict(bool(taken), f"in place of 'data' the server used the folders {ascii(taken)}")
