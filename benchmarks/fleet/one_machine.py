"""Rehearses a run on many machines, with a network namespace for each. Its figures mean little."""

import argparse
import contextlib
import json
import shlex
import signal
import subprocess
import sys
from pathlib import Path

from harness.network import Network, why_unavailable

CLIENTS = 2


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=6, threads=1)
    parser.add_argument("--flags", default="", help="for every machine's command")


def run(args: argparse.Namespace, folder: Path) -> list[dict]:
    if why := why_unavailable():
        raise SystemExit(f"fleet {why}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.closing(Network(folder)) as network:
        hosts = [network.add_host(f"m{at}") for at in range(CLIENTS + args.servers + 2)]

        def everywhere(*more: str) -> bool:
            commands = [subprocess.Popen(host.command(
                sys.executable, "-m", __package__, "--index", index, "--clients", CLIENTS,
                "--hosts", ",".join(each.address for each in hosts), "--threads", args.threads,
                f"--server-flags=--busy-poll off {args.server_flags}",
                *["--no-disk"] * args.no_disk,
                "--records", "20K", "--bidders", 12, "--generator-threads", 1, "--rate", "4K",
                "--rates", "4K,8K", "--step-seconds", 1, "--hold-seconds", 2,
                "--sweep-threads", 1, "--results", folder, "--scratch", folder / "machines",
                *shlex.split(args.flags), *more)) for index, host in enumerate(hosts)]
            return not any([command.wait() for command in commands])

        try:
            if not everywhere():
                raise SystemExit(f"it failed; the logs are in {folder / 'machines'}")
        finally:
            everywhere("--stages", "stop")
    return [json.loads(line) for line in (folder / "fleet.jsonl").read_text().splitlines()]


def render(rows: list[dict]) -> str:
    return "played " + ", ".join(row["name"] for row in rows)
