"""The examples of the README and the manual, run as they stand but for their folder and ports."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import GIMBAL, PortBlock, run_gimbal
from harness.manual import section

ROOT = Path(__file__).parents[2]
# The program is built, and the packages are installed.
PREPARATIONS = re.compile(r"\./dev |sudo apt |export PATH=")


def commands_in(document):
    blocks = re.findall(r"^```sh\n(.*?)^```", (ROOT / document).read_text(), re.S | re.M)
    return [line for line in "".join(blocks).splitlines() if not PREPARATIONS.match(line)]


@pytest.fixture
def follow(tmp_path):
    """Runs the lines in one shell, which ends at a failure, and returns what they print."""
    ports, folder, shells = PortBlock(500), tmp_path / "gimbal", []
    first = ports.first

    def run(lines):
        script = re.sub(r"\b7([04]\d\d)\b", lambda port: str(first + int(port[1])),
                        "\n".join(lines))
        script = script.replace("/tmp/gimbal", str(folder))
        script = script.replace("sleep 1;", "sleep 3;")  # A person who types is slower still.
        script = script.replace("local up", f"local up --port {first}")
        script = script.replace("gimbal bench", f"gimbal bench --servers 127.0.0.1:{first}")
        environment = dict(os.environ, GIMBAL_AT=f"127.0.0.1:{first + 400}",
                           PATH=f"{Path(GIMBAL).parent}:{os.environ['PATH']}")
        with open(tmp_path / "output", "w+") as output:
            shells.append(subprocess.Popen(["bash", "-ec", script], cwd=ROOT, env=environment,
                                           stdout=output, stderr=output, start_new_session=True))
            code = shells[-1].wait()
            output.seek(0)
            printed = output.read()
        assert code == 0, printed
        return printed

    yield run
    run_gimbal("local", "down", "--dir", folder, "--force")
    for shell in shells:
        subprocess.run(["kill", f"-{signal.SIGKILL:d}", "--", f"-{shell.pid}"], capture_output=True)
    ports.release()


def test_the_readme_starts_a_cluster_that_stock_clients_use(follow):
    plain_client = re.search(r"```python\n(.*?)```", section("clients.md", "The gateway"), re.S)[1]
    printed = follow(commands_in("README.md") + [f"/usr/bin/python3 <<'END'\n{plain_client}END"]
                     + commands_in("docs/commands.md"))
    assert "Healthy." in printed
    assert printed.splitlines().count("hello") == 2
    assert printed.endswith("['ann', 'bo', None]\n1\n1\n1\n")


def test_the_tutorial_does_what_it_says(follow):
    lines = []
    for line in commands_in("docs/tutorial.md"):
        if "ifversion" in line:
            version = "$(redis-cli -c -p 7000 getv greeting | tail -1)"
            lines += [f"version={version}"] + [re.sub(r"\d+$", "$version", line)] * 2
        else:
            lines += [line] * (2 if " once " in line else 1)
    printed = follow(lines)
    assert printed.count("CONFLICT") == 1
    assert "\n1\n1\n" in printed and "\nhi\n1\n" in printed
    assert "wrong answers: 0" in printed
    assert re.search(r"linearizable\W+kept", printed)
    assert "s6 has joined" in printed and "A cluster of 6 servers is serving" in printed
    assert printed.endswith("\nhi\n")
