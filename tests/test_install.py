"""Installing, the Debian package, configuration files and --help."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import GIMBAL, Connection, Process, run_gimbal, wait_until


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def test_an_install_stays_under_its_prefix_and_runs(tmp_path):
    installed = re.findall(r"Installing: (.*)", run("cmake", "--install", GIMBAL.parent, "--prefix", tmp_path))
    assert all(path.startswith(str(tmp_path)) for path in installed)
    assert (tmp_path / "share/gimbal/prometheus/alerts.yml").exists()
    assert run(tmp_path / "bin/gimbal", "--version").startswith("gimbal ")


def test_the_installed_manual_has_the_examples_and_no_dead_link(tmp_path):
    run("cmake", "--install", GIMBAL.parent, "--prefix", tmp_path)
    manual = tmp_path / "share/doc/gimbal"
    assert (manual / "README.md").exists() and (manual / "examples/bidders/bidder.py").exists()
    links = [(page, target) for page in manual.rglob("*.md")
             for target in re.findall(r"\]\(([\w./-]+)[)#]", page.read_text())]
    assert len(links) > 100
    assert [link for link in links if not (link[0].parent / link[1]).exists()] == []


def test_the_package_has_units_and_settings_that_run_a_cluster_through_a_move(tmp_path, new_cluster):
    run("cpack", "--config", GIMBAL.parent / "CPackConfig.cmake", "-B", tmp_path)
    [package], root = tmp_path.glob("gimbal_*.deb"), tmp_path / "root"
    run("dpkg-deb", "--raw-extract", package, root)
    assert "libc6" in run("dpkg-deb", "--field", package, "Depends")
    assert "libssl-dev" in run("dpkg-deb", "--field", *tmp_path.glob("libgimbal-client-dev_*.deb"), "Depends")
    assert {str(root) + name for name in (root / "DEBIAN/conffiles").read_text().split()} == \
        set(map(str, root.glob("etc/gimbal/*")))

    cluster = new_cluster(servers=0, coordinators=0, init=False)

    def start_unit(role, name, group, *overrides):
        unit = (root / f"usr/lib/systemd/system/gimbal-{role}.service").read_text()
        program, *words = re.search("ExecStart=(.*)", unit)[1].replace("/etc", f"{root}/etc").split()
        port = cluster.ports.take(5)
        overrides += ("--gateway-port", port + 4) if role == "server" else ()
        command = [root / "usr/bin" / program, *words, "--port", port, *overrides]
        group.append(Process(name, port, command, cluster.folder).start())

    start_unit("coordinator", "c1", cluster.coordinators, "--etcd", f"http://{cluster['etcd1'].address}")
    start_unit("server", "s1", cluster.servers,
               "--coordinators", cluster.at, "--threads", 1, "--data-dir", tmp_path / "data")
    [server] = cluster.wait_for(lambda status: status["servers"], "the server")["servers"]
    assert (server["name"], server["memory_budget"]) == ("s1", 4 << 30)
    for name in ("s2", "s3", "s4"):
        start_unit("server", name, cluster.servers, "--name", name, "--memory", "256M",
                   "--coordinators", cluster.at, "--threads", 1, "--data-dir", tmp_path / name)
    run(root / "usr/bin/gimbal", "init", "--servers", "4", "--at", cluster.at)
    client, keys = cluster.client(), [f"key{i}" for i in range(1000)]
    client.pipeline([("SET", key, key) for key in keys])
    run(root / "usr/bin/gimbal", "move", "0-16383", "--to", "s4", "--at", cluster.at)
    assert client.pipeline([("GET", key) for key in keys]) == keys
    assert "\ngateway-port = " in (root / "etc/gimbal/server.conf").read_text()
    with Connection(cluster["s1"].port + 4) as gateway:
        assert gateway.call("MGET", *keys) == keys
    start_unit("proxy", "p1", cluster.proxies, "--servers", cluster["s1"].address)
    wait_until(lambda: "serving at" in cluster["p1"].log(), "the proxy")


@pytest.mark.parametrize("line, complaint", [
    ("memroy = 1G", "no setting named 'memroy'"),
    ("memory = lots", "'lots' is not a size"),
    ("memory = 1M", "at least 16M"),
    ("threads = 3\ncpus = 0, 1", "one CPU for each of the 3"),
    ("insecure = false\nhost = 192.0.2.1", "refusing to listen"),
])
def test_a_mistake_in_a_configuration_file_is_bad_usage(tmp_path, line, complaint):
    config = tmp_path / "server.conf"
    config.write_text(f"# A comment.\nname = s1\ncoordinators = 127.0.0.1:1,127.0.0.1:3\n{line}\n")
    result = run_gimbal("server", "--config", config)
    assert result.returncode == 2 and complaint in result.stderr


def helps(*command):
    text = run_gimbal(*command, "--help").stdout
    yield command, text
    listed = re.search(r"^Subcommands:\n((?:  .*\n)+)", text, re.M)
    for name in re.findall(r"^  (\S+)", listed[1], re.M) if listed else []:
        yield from helps(*command, name)


def test_every_command_has_an_example_made_of_real_flags():
    pages = dict(helps())
    assert ("local", "up") in pages
    for command, text in pages.items():
        examples = re.findall(rf"^  (gimbal {' '.join(command)}.*)", text, re.M)
        assert examples, f"{command} has no example"
        flags = {flag for example in examples for flag in re.findall(r"--[\w-]+", re.sub("'.*'", "", example))}
        known = "".join(page.partition("Example")[0] for key, page in pages.items() if key[:1] == command[:1])
        assert not command or all(flag in known for flag in flags), command


def test_the_documents_name_only_real_commands_and_flags():
    pages, root, named = dict(helps()), Path(__file__).parents[1], 0
    for document in [root / "README.md", root / "CONTRIBUTING.md", *root.glob("docs/*.md")]:
        text = document.read_text().replace("\\\n", " ")
        for command, rest in re.findall(r"(?:^|[` '])(?<!-n )gimbal ([a-z][a-z-]+)([^`'|#;\n]*)", text, re.M):
            known = "".join(page for key, page in pages.items() if key[:1] == (command,))
            unknown = set(re.findall(r"--[\w-]+", rest)) - set(re.findall(r"--[\w-]+", known))
            assert known and not unknown, f"{document.name}: gimbal {command}{rest}"
            named += 1
    assert named > 100


def test_a_command_ignores_the_environment_variables_of_the_others(tmp_path):
    stale = {"GIMBAL_AT": "junk", "GIMBAL_TOKEN_FILE": str(tmp_path / "gone")}
    result = run_gimbal("local", "down", "--dir", tmp_path, env=stale)
    assert result.returncode == 1 and "no cluster was started" in result.stderr
    assert run_gimbal("status", env=stale).returncode == 2


def test_the_admin_apis_reference_has_exactly_the_calls_that_are_served():
    root, served, documented = Path(__file__).parents[1], {}, {}
    source = "".join(path.read_text() for path in root.glob("src/node/coordinator/*.cc"))
    source = source.replace(r"(?:moves|operations)/(\d{1,20})", "moves/ID")
    route = r'(kPost, )?(?:R"\(|")(/v1/[\w/-]+)\)?"(?:, \w+, "([\w ]+)")?'
    for is_post, path, fields in re.findall(route, source):
        served["POST" if is_post else "GET", path] = set(fields.split()) - {"id"}
    page = (root / "docs/admin-api.md").read_text()
    for method, path, body in re.findall(r"^\| `(GET|POST) (\S+)` \|([^|]*)\|", page, re.M):
        documented[method, path] = set(re.findall(r"`(\w+)`", body))
    assert "max_rate" in served["POST", "/v1/moves"]
    assert documented == served
