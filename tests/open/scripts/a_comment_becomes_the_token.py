#!/usr/bin/python3
"""Files of settings and users may have comments. In the file of a token or of the peer secret, a first line such as
"# Ansible managed" silently becomes the secret. Everything works, since every process and command reads the same line.
In the control the comment follows the token."""
# Takes: 4 s
from rig_tools import *


def answer_to(token):
    cluster.headers = {"Authorization": "Bearer " + token}
    try:
        return cluster.api("status") and 200
    except urllib.error.HTTPError as error:
        return error.code


with Local(servers=3) as cluster:
    token, comment, path = os.urandom(32).hex(), "# Ansible managed", f"{cluster.dir}/token"
    with open(path, "w") as file:
        file.write(f"{token}\n{comment}\n" if CONTROL else f"{comment}\n{token}\n")
    cluster.kill("c1")
    script = cluster.read("c1/run").replace(" --name c1", f" --name c1 --token-file {path}")
    with open(f"{cluster.dir}/c1/run", "w") as file:
        file.write(script)
    cluster.start("c1")
    time.sleep(2)
    if not cluster.pid("c1"):
        verdict(False, "the file is refused: " + cluster.read("c1/log").splitlines()[-2])
    must("status", "--token-file", path, *AT)
    codes = answer_to(comment), answer_to(token)
verdict(codes[0] == 200, "the admin API answers %d to the comment, and %d to the token" % codes)
