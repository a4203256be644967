#!/usr/bin/python3
"""A server that listens beyond loopback starts with neither TLS nor --insecure, and a login crosses the network as plain text.
CONTROL=1 gives it a certificate."""
# Shows: always
# Takes: 2 s
from rig_suspects import *

PASSWORD = "a-password-for-this-test"
sh(f"ip addr add 10.9.0.1/24 dev lo && openssl rand -hex 32 >secret && openssl rand -hex 32 >token && echo default read-write {PASSWORD} >users && "
   "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O=gimbal -keyout key -out cert -addext subjectAltName=IP:10.9.0.1")
server = subprocess.Popen(f"{GIMBAL} server --name s1 --host 10.9.0.1 --port {PORT} --threads 1 --memory 256M --coordinators 10.9.0.1:{PORT + 400} "
                          f"--secret-file secret --token-file token --users-file users {'--tls-cert cert --tls-key key --tls-ca cert' * CONTROL}".split(),
                          stderr=subprocess.PIPE, text=True)
link = wait_for(lambda: server.poll() is not None or quietly(lambda: socket.create_connection(("10.9.0.1", PORT), 30)), 30)
require(link, "the server did not listen")
if server.poll() is not None:
    require("TLS" in (said := server.stderr.read()), said)
    verdict(False, f"the server refused to start: {said}")
link.sendall(resp("AUTH", PASSWORD))
try:
    reply = link.recv(100)
except ConnectionError:
    reply = b""
server.kill()
verdict(reply == b"+OK\r\n", f"a password in plain text got {reply}")
