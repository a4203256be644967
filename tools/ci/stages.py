"""The jobs of each stage. Tests are found by asking CTest and pytest."""

import functools
import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .job import ROOT, Job, Kind

# How the builds divide the CPUs: by their cost without a cache.
BUILD_SHARES = {"release": 11, "asan": 10, "tsan": 4, "planted": 4, "others": 3}
# A server with two shards then has a core to spare, as it should in production.
CLUSTER_CPUS = 3
# Under TSan a cluster keeps two to three busy, and more in a burst.
SANITIZED_CLUSTER_CPUS = {"asan": 4, "tsan": 8}
# The scripts of open bugs mostly wait.
SCRIPT_CPUS = 2
# These unit tests run one thread. The others get as many CPUs as a cluster.
SINGLE_THREADED = re.compile(r"base|crypto|wire|scheduler|tablet|disk|command|shard|coordinator|sim"
                             r"|.*_corpus|.*_are_current")
# The slow programs of unit tests, and the number of jobs that share each one's cases.
SHARDS = {"coordinator": 6, "command": 3, "shard": 2, "store": 2}
SIMULATED = r"^(sim|model)\."


def output_of(*command: str | Path) -> str:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        sys.exit(f"{done.stdout}\n{' '.join(map(str, command))} has failed")
    return done.stdout


def folder_of(preset: str) -> str:
    return "build" if preset == "release" else f"build-{preset}"


@dataclass(frozen=True)
class CTest:
    name: str
    command: list[str]
    cpus: int
    pooled: bool


@dataclass(frozen=True)
class ProcessTest:
    """As tests/conftest.py lists it."""

    id: str
    marks: list[str]
    cpus: int

    def is_in(self, *folders: str) -> bool:
        return self.id.split("/")[0] in folders


class Stages:
    """Each public method is a stage. Stages that need the same preset share one build job."""

    NAMES = "lint", "sim", "planted", "unit", "cluster", "asan", "tsan", "faults", "open"

    def __init__(self) -> None:
        self._builds: dict[str, Job] = {}
        self._others = Job("build", "others", Kind.BUILD, ["tests/open/prepare.sh"],
                           BUILD_SHARES["others"])
        self._configured: set[str] = set()

    def lint(self) -> Iterator[Job]:
        def job(title: str, *command: str) -> Job:
            return Job("lint", title, Kind.COMPUTE, list(command))

        self._configure("release")
        sources = sorted((str(path) for folder in ("src", "sim") for path in Path(folder).rglob("*")
                          if path.suffix in (".cc", ".h")), key=lambda p: -Path(p).stat().st_size)
        python = self._linted_python()
        typed = [file for file in python if not re.search(r"^tests/|(^|/)test_[^/]*$", file)]
        yield job("clang-format", "clang-format-16", "--dry-run", "--Werror", *sources)
        yield job("layers", sys.executable, "tools/check_layers.py")
        yield job("flake8", sys.executable, "-m", "flake8", *python)
        yield job("mypy", sys.executable, "-m", "mypy", *typed)
        for source in sources:
            if source.endswith(".cc") and not source.endswith("_test.cc"):
                yield job(source, sys.executable, "-m", "tools.ci.tidy", source)

    def sim(self) -> Iterator[Job]:
        return self._simulations("sim", "release")

    def planted(self) -> Iterator[Job]:
        return self._simulations("planted", "planted")

    def unit(self) -> Iterator[Job]:
        return self._units("unit", "release", self._build("release", "all", "unit_tests"))

    def cluster(self) -> Iterator[Job]:
        return self._processes("cluster", lambda test: not test.is_in("faults", "known", "open"))

    def faults(self) -> Iterator[Job]:
        return self._processes("faults", lambda test: test.is_in("faults", "known"))

    def open(self) -> Iterator[Job]:
        return self._processes("open", lambda test: test.is_in("open"), SCRIPT_CPUS)

    def asan(self) -> Iterator[Job]:
        build = self._build("asan", "all", "unit_tests")
        yield from self._simulations("asan", "asan")
        yield from self._units("asan", "asan", build)
        yield from self._sanitized("asan", build)

    def tsan(self) -> Iterator[Job]:
        # Only these layers have threads, and the store's long runs have none.
        layers = "store", "io", "client", "node"
        build = self._build("tsan", "gimbal", *(f"{layer}_test" for layer in layers))
        for job in self._units("tsan", "tsan", build):
            if job.title.split()[0] in layers:
                job.environment["GTEST_FILTER"] = "-*Overwrites*:*RandomOperations*"
                yield job
        yield from self._sanitized("tsan", build)

    def quick(self) -> Iterator[Job]:
        """A sample of `sim` and `cluster`, for `./dev check`."""
        for cases in "story/", "swarm:200":
            yield Job("quick", cases, Kind.COMPUTE, ["build/gimbal-sim", "--cases", cases],
                      pooled=True, needs=[self._build("release", "gimbal-sim")])
        yield from self._processes("quick", lambda test: "sanitized" in test.marks)

    def _configure(self, preset: str) -> None:
        if preset not in self._configured:
            output_of("cmake", "--preset", preset)
            self._configured.add(preset)

    def _build(self, preset: str, *targets: str) -> Job:
        self._configure(preset)
        ninja = ["sh", "-c", f'exec ninja -C {folder_of(preset)} -j "${{JOBS:-8}}" "$@"', "sh"]
        job = self._builds.setdefault(
            preset, Job("build", preset, Kind.BUILD, ninja, BUILD_SHARES[preset]))
        job.command += [target for target in targets if target not in job.command]
        return job

    def _ctests(self, preset: str, *selection: str) -> Iterator[CTest]:
        self._configure(preset)
        ctest = ["ctest", "--test-dir", folder_of(preset)]
        tests = json.loads(output_of(*ctest, "--show-only=json-v1", *selection))["tests"]
        assert tests
        for test in tests:
            properties = {each["name"]: each["value"] for each in test["properties"]}
            only = f"^{re.escape(test['name'])}$"
            yield CTest(test["name"], [*ctest, "--verbose", "--no-tests=error", "-R", only],
                        properties.get("PROCESSORS", 1), "pooled" in properties.get("LABELS", []))

    def _simulations(self, stage: str, preset: str) -> Iterator[Job]:
        build = self._build(preset, "gimbal-sim")
        for test in self._ctests(preset, "-R", SIMULATED):
            yield Job(stage, test.name, Kind.COMPUTE, test.command, test.cpus, test.pooled,
                      needs=[] if test.name.startswith("model.") else [build])

    def _units(self, stage: str, preset: str, build: Job) -> Iterator[Job]:
        for test in self._ctests(preset, "-E", SIMULATED):
            cpus = max(test.cpus, 1 if SINGLE_THREADED.fullmatch(test.name) else CLUSTER_CPUS)
            count = SHARDS.get(test.name, 1)
            for index in range(count):
                title = test.name if count == 1 else f"{test.name} {index + 1}/{count}"
                yield Job(stage, title, Kind.TIMED, test.command, cpus, needs=[build], environment={
                    "GTEST_TOTAL_SHARDS": str(count), "GTEST_SHARD_INDEX": str(index)})

    def _processes(self, stage: str, wanted: Callable[[ProcessTest], bool],
                   cpus: int = CLUSTER_CPUS) -> Iterator[Job]:
        for test in self._process_tests:
            if wanted(test) and "exhaustive" not in test.marks:
                yield self._pytest(stage, test, cpus, self._build("release", "all"))

    def _sanitized(self, preset: str, build: Job) -> Iterator[Job]:
        for test in self._process_tests:
            if "sanitized" in test.marks:
                yield self._pytest(preset, test, SANITIZED_CLUSTER_CPUS[preset], build)

    def _pytest(self, stage: str, test: ProcessTest, cpus: int, build: Job) -> Job:
        file = "tests/" + test.id.split("::")[0]
        command = [sys.executable, "-m", "pytest", "-q", "-rsX", "-m", "", file, "--only", test.id]
        return Job(stage, test.id, Kind.TIMED, command, max(cpus, test.cpus),
                   needs=[build, self._others],
                   environment={"GIMBAL": str(ROOT / folder_of(build.title) / "gimbal")})

    @functools.cached_property
    def _process_tests(self) -> list[ProcessTest]:
        with tempfile.NamedTemporaryFile("r") as listed:
            output_of(sys.executable, "-m", "pytest", "-qq", "-m", "", "--collect-only",
                      f"--list-into={listed.name}", "tests", "tests/open")
            return [ProcessTest(**each) for each in json.load(listed)]

    @staticmethod
    def _linted_python() -> list[str]:
        """All but the files that are older than the linters, and the scripts of open bugs."""
        files = output_of("git", "ls-files", "--cached", "--others", "--exclude-standard", "*.py")
        unlinted = Path("tools/unlinted.txt").read_text().splitlines()
        return [file for file in files.splitlines() if Path(file).exists()
                and file not in unlinted and not file.startswith("tests/open/scripts/")]
