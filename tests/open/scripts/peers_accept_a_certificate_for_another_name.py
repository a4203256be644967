#!/usr/bin/python3
"""The coordinator's certificate names another host. Servers that dial it take it all the same, and get their map from it.
CONTROL=1 has a certificate that another authority signed."""
# Takes: 10 s
from rig_disks import *

with Cluster("--secure", "--no-disk", servers=3) as c:
    secrets = f"{c.dir}/secrets"
    signer = "" if CONTROL else f"-CA {secrets}/certificate.pem -CAkey {secrets}/key.pem -addext basicConstraints=CA:FALSE"
    sh(f"openssl req -config /dev/null -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O=other -keyout {secrets}/other.key "
       f"-out {secrets}/other.pem -addext subjectAltName=DNS:another.test {signer} 2>/dev/null")
    c.kill("c1")
    edit_run(c, "c1", "--tls-cert=../secrets/certificate.pem", "--tls-cert=../secrets/other.pem")
    edit_run(c, "c1", "--tls-key=../secrets/key.pem", "--tls-key=../secrets/other.key")
    c.start("c1")
    c.tls.check_hostname, c.tls.verify_mode = False, ssl.CERT_NONE
    taken = within(8, lambda: is_healthy(c) and all(s["coordinators_reached"] for s in c.api("status")["servers"]))
    assert c.pid("c1"), c.read("c1/log")
verdict(taken, f"the servers report to a coordinator whose certificate is for another.test: {taken}")
