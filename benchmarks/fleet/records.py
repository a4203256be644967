"""Writes every record, and reads every record. Each server's machine does a part of the slots."""

import json
import subprocess
import time

from harness import SLOTS

from ..rig.generator import GENERATOR
from .report import line
from .run import Run


def _sweep(run: Run, *flags: object) -> bool:
    """Returns whether it succeeded in time."""
    machine, plan = run.machine, run.plan
    assert machine.server
    first, end = ((machine.server.number + step) * SLOTS // len(plan.servers) for step in (0, 1))
    (machine.scratch / "sweep.log").unlink(missing_ok=True)
    process = machine.launch(
        "sweep", GENERATOR, "bench", "--servers", plan.seeds, *plan.record_flags, *flags,
        "--only", f"{first}-{end - 1}", "--threads", run.settings.sweep_threads, "--timeout", 30)
    try:
        return process.wait(run.deadline - time.time()) == 0
    except subprocess.TimeoutExpired:
        process.kill()
        return False


def load(run: Run) -> None:
    """The run ends if this does not, since every record that is missing would be a wrong answer."""
    def write() -> bool:
        while not _sweep(run, "--load", "--duration", 0):
            if time.time() >= run.deadline:
                return False
            run.machine.note(f"loaded again, after: {run.machine.last_words('sweep')}")
            time.sleep(1)
        return True

    if not run.time_on_servers("load", write):
        raise SystemExit("the load did not end in time")


def verify(run: Run) -> None:
    audit: dict = {"keys": 0, "faults": 0, "examples": []}

    def read() -> bool:
        _sweep(run, "--verify", "--json")
        said = (run.machine.scratch / "sweep.log").read_text(errors="replace")
        if "{" in said:
            audit.update(json.JSONDecoder().raw_decode(said, said.index("{"))[0])
        return "{" in said

    def conclude(audits: list[dict]) -> None:
        sums = {name: sum(each[name] for each in audits) for name in ("keys", "faults")}
        sums["not read"] = run.plan.records - sums["keys"]
        run.is_sound &= sums["faults"] == sums["not read"] == 0
        examples = [text for each in audits for text in each["examples"]][:5]
        run.record({"name": "verify", **sums, "examples": examples},
                   "\n  ".join([f"verify: {line(sums)}", *examples]))

    run.time_on_servers("reading", read)
    run.meeting.gather(audit, conclude)
