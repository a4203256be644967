#!/usr/bin/python3
"""A file of commands has an unquoted value with a vertical tab or a form feed, as Word's and FileMaker's exports have for a line break.
Redis keeps it in the word. `gimbal import --file` splits the word or drops its end, and exits with 0. CONTROL=1 quotes the values."""
# Takes: 5 s
from rig_tools import *

with Local("--no-disk", servers=3) as c, Redis() as redis:
    q = b'"' * CONTROL
    lines = [b"RPUSH list %sone\vtwo%s\n" % (q, q), b"SET string %spage\f%s\n" % (q, q)]
    with open(f"{c.dir}/commands", "wb") as file:
        file.writelines(lines)
    subprocess.run(["redis-cli", "-p", str(redis.port), "--pipe"], input=b"".join(lines), check=True, stdout=subprocess.DEVNULL)
    code, _ = run("import", "--file", f"{c.dir}/commands", *SERVERS)
    theirs, ours = ([call("LRANGE", "list", 0, -1), call("GET", "string")] for call in (redis.call, Client().call))
    verdict(code == 0 and ours != theirs, f"the import exited with {code} and stored {ours}; redis-cli --pipe stored {theirs}")
