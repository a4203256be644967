#!/usr/bin/python3
"""A coordinator believes the format in a peer's first frame, before any proof of the secret. So one process of 0.1.0
with another secret keeps an upgraded cluster from ever getting an active coordinator. Needs OLD_GIMBAL."""
# Takes: 32 s
# Needs: OLD_GIMBAL
from rig_access import *

OLD = os.environ["OLD_GIMBAL"]
cluster = Cluster("--secure", "--memory", "256M", servers=3)
secrets, started = f"{cluster.dir}/secrets", []
try:
    for words in (["up", "--port", str(PORT), *cluster.flags], ["down"]):
        subprocess.run([OLD, "local", *words, "--dir", cluster.dir], check=True, stdout=subprocess.DEVNULL)
    with open(f"{secrets}/wrong", "w") as file:
        file.write("not-the-secret-of-this-cluster-at-all\n")
    if not CONTROL:
        started.append(subprocess.Popen(
            [OLD, "server", "--name", "stranger", "--port", str(PORT + 200), "--threads", "1", "--memory", "256M",
             "--coordinators", f"127.0.0.1:{PORT + 400}", "--secret-file", f"{secrets}/wrong",
             "--tls-ca", f"{secrets}/certificate.pem", "--tls-cert", f"{secrets}/certificate.pem",
             "--tls-key", f"{secrets}/key.pem"], stderr=subprocess.DEVNULL))
    started.append(up := subprocess.Popen([GIMBAL, "local", "up", "--dir", cluster.dir], stdout=subprocess.DEVNULL))
    with contextlib.suppress(subprocess.TimeoutExpired):
        up.wait(30)
    serves, blames = up.returncode == 0, "an older cluster is still running" in cluster.read("c1/log")
finally:
    for process in started:
        process.kill()
    cluster.__exit__()
verdict(not serves and blames, f"serving within 30 s: {serves}; the coordinator says that an older cluster runs: {blames}")
