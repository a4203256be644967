#!/usr/bin/python3
"""Without TLS, the proxy logs in to another program that listens at its seed's address. CONTROL=1 gives it no password."""
# Shows: always
# Takes: 1 s
from rig_security import *

PASSWORD = b"a-password-for-this-test"
with socket.create_server(("127.0.0.1", PORT)) as listener, tempfile.NamedTemporaryFile(buffering=0) as file:
    file.write(PASSWORD)
    proxy = subprocess.Popen([GIMBAL, "proxy", "--servers", f"127.0.0.1:{PORT}", "--port", str(PORT + 300),
                              *([] if CONTROL else ["--cluster-password-file", file.name])])
    heard = listener.accept()[0].recv(4096)
    proxy.kill()
verdict(PASSWORD in heard, f"the other program was sent {heard}")
