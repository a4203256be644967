"""Names that do not resolve, and addresses at which nobody answers."""

import subprocess
import sys

from harness import GIMBAL


# It runs a command while the name server ignores every question, and ends when that dials port 7000.
AWAIT_A_DIAL = """
import socket, subprocess, sys
names = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
names.bind(("127.0.0.53", 53))
listener = socket.create_server(("127.0.0.1", 7000))
listener.settimeout(25)
command = subprocess.Popen(sys.argv[1:])
try:
    listener.accept()
finally:
    command.kill()
"""


def assert_dials_past_a_silent_name(tmp_path, *arguments):
    settings = tmp_path / "resolv.conf"
    settings.write_text("nameserver 127.0.0.53\noptions timeout:30 attempts:2\n")
    prepare = 'ip link set lo up && { [ ! -e /etc/resolv.conf ] || mount --bind "$0" /etc/resolv.conf; } && exec "$@"'
    subprocess.run(["unshare", "-Urnm", "sh", "-c", prepare, settings, sys.executable, "-c", AWAIT_A_DIAL, GIMBAL,
                    *arguments], check=True)


def test_a_coordinator_turns_to_the_next_member_of_etcd(namespaces, tmp_path):
    assert_dials_past_a_silent_name(tmp_path, "coordinator", "--name", "c1", "--host", "127.0.0.1", "--port", "7400",
                                    "--etcd", "http://dead.test:7000,http://127.0.0.1:7000")


def test_a_command_turns_to_the_next_coordinator(namespaces, tmp_path):
    assert_dials_past_a_silent_name(tmp_path, "balancer", "off", "--at", "dead.test:7000,127.0.0.1:7000")
