"""The runner of `./dev test`, in tools/ci."""

import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness import wait_until
from tools.ci import tidy, times
from tools.ci.job import ROOT, Job, Kind
from tools.ci.report import Report
from tools.ci.runner import Runner
from tools.ci.schedule import Schedule, plan
from tools.ci.stages import Stages


def job(title, seconds=1, cpus=1, kind=Kind.COMPUTE, script="true", **rest):
    return Job("stage", title, kind, ["sh", "-c", script], cpus, seconds=seconds, **rest)


def started(schedule, now=0):
    return [grant.job.title for grant in schedule.start(now)]


def test_the_longest_job_of_the_earliest_kind_starts_first():
    jobs = [job("timed", 99, kind=Kind.TIMED), job("short", 1), job("long", 9)]
    assert started(Schedule(jobs, [0, 1, 2])) == ["long", "short", "timed"]


def test_a_narrow_job_passes_a_wide_one_only_if_that_does_not_delay_it():
    quick = job("quick", 50)
    schedule = Schedule([job("first", 100), job("wide", 90, cpus=2), quick, job("late", 45),
                         job("tiny", 5)], [0, 1])
    assert started(schedule) == ["first", "quick"]
    schedule.finish(quick, True)
    assert started(schedule, now=60) == ["tiny"]


def test_timed_jobs_wait_for_every_build_and_others_only_for_their_own():
    own, other = job("own", kind=Kind.BUILD), job("other", kind=Kind.BUILD)
    schedule = Schedule([own, other, job("compute", needs=[own]),
                         job("timed", kind=Kind.TIMED, needs=[own])], range(4))
    assert started(schedule) == ["own", "other"]
    schedule.finish(own, True)
    assert started(schedule) == ["compute"]
    assert schedule.finish(other, False) == []
    assert started(schedule) == ["timed"]


@pytest.mark.parametrize("cpus", [[5], [2, 3, 8, 9, 11, 12, 30]], ids=["one", "seven"])
def test_every_job_runs_once_and_no_cpu_is_in_two_grants(cpus):
    draw = random.Random(1)
    jobs = [job(str(i), cpus=draw.randint(1, 4), kind=draw.choice(list(Kind)), pooled=i % 9 == 0)
            for i in range(200)]
    plan(jobs, {each.name: draw.uniform(1, 500) for each in jobs}, len(cpus))
    schedule, running, ended = Schedule(jobs, cpus), [], []
    while schedule.waiting or running:
        running += schedule.start(len(ended))
        held = [cpu for grant in running for cpu in grant.cpus]
        assert len(held) == len(set(held)) and set(held) <= set(cpus)
        assert all(len(grant.cpus) == grant.job.cpus for grant in running)
        ended.append(running.pop(draw.randrange(len(running))).job)
        schedule.finish(ended[-1], True)
    assert sorted(ended, key=id) == sorted(jobs, key=id)


def test_a_pool_gets_cpus_by_its_part_of_the_run():
    large, small, rest = job("large", pooled=True), job("small", pooled=True), job("rest")
    recorded = {large.name: 1000, small.name: 100, rest.name: 30_900}
    plan([large, small, rest], recorded, 32)
    assert (large.cpus, large.seconds, small.cpus) == (4, 250, 1)
    plan([small], recorded, 32)
    assert small.cpus == 32


@pytest.fixture
def run(tmp_path):
    def run(*jobs):
        report = Report(list(jobs), tmp_path / "logs", tmp_path / "failures")
        Runner(list(jobs), sorted(os.sched_getaffinity(0)), report).run()
        return report

    return run


def test_a_job_is_confined_to_its_cpus_and_leaves_nothing_behind(run):
    only = job("only", script='nproc; echo $JOBS $TMPDIR; sleep 600 & echo $!')
    report = run(only)
    count, told, scratch, stray = report.log_of(only).read_text().split()
    assert report.close() and (count, told) == ("1", "1") and not Path(scratch).exists()
    wait_until(lambda: not Path(f"/proc/{stray}/cwd").exists(), "the stray process to end")


def test_a_failure_is_shown_and_counted_and_its_files_outlast_the_next_run(run, tmp_path, capsys):
    report = run(job("bad", script='echo the reason; echo a log > $TMPDIR/s1.log; kill -9 $$'),
                 job("good"), job("absent", script="echo 'SKIPPED [1] no browser'"))
    assert "the reason" in capsys.readouterr().out
    assert not report.close()
    assert capsys.readouterr().out.endswith("\n1 passed, 1 failed, 1 skipped\n")
    assert run(job("good")).close()
    assert [log.read_text() for log in sorted(tmp_path.glob("failures/**/*.log"))
            if log.is_file()] == ["a log\n", "the reason\n"]


def test_a_failed_build_stops_only_the_jobs_that_need_it(run, capsys):
    build = job("build", kind=Kind.BUILD, script="false")
    report = run(build, job("needs it", needs=[build]), job("does not", kind=Kind.TIMED))
    assert [result.grant.job.title for result in report.results] == ["build", "does not"]
    assert not report.close() and "1 jobs were not run" in capsys.readouterr().out


def test_recorded_times_are_read_back(run, tmp_path, monkeypatch):
    monkeypatch.setattr(times, "USUAL_SECONDS", 0.5)
    report = run(job("a name [with] spaces", script="sleep 0.6"),
                 job("pool", pooled=True), job("build", kind=Kind.BUILD, script="sleep 0.6"))
    times.record(report.results, tmp_path / "times")
    assert list(times.read(tmp_path / "times")) == ["stage a name [with] spaces", "stage pool"]


def test_each_process_test_is_in_one_stage_of_the_release_build(monkeypatch):
    monkeypatch.chdir(ROOT)
    monkeypatch.setattr(Stages, "_configure", lambda self, preset: None)
    stages = Stages()
    jobs = [each.title for each in (*stages.cluster(), *stages.faults(), *stages.open())]
    listed = subprocess.check_output(
        [sys.executable, "-m", "pytest", "-q", "--collect-only", "tests", "tests/open"], text=True)
    assert len(jobs) > 1000
    assert sorted(jobs) == sorted(line for line in listed.splitlines() if "::" in line)


def checkout(root):
    root.mkdir()
    (root / "build").mkdir()
    (root / ".clang-tidy").write_text(
        "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*', HeaderFilterRegex: '.*'}")
    (root / "a.h").write_text("int* pointer = 0;  // NOLINT\n")
    (root / "a.cc").write_text('#include "a.h"\n')
    (root / "build/compile_commands.json").write_text(json.dumps([{
        "directory": str(root / "build"), "file": str(root / "a.cc"),
        "command": f"c++ -I{root} -o a.o -c {root}/a.cc"}]))
    return root


def test_clang_tidy_runs_again_unless_it_has_passed_with_the_same_inputs(tmp_path, capfd):
    def check(root):
        passed = tidy.check(root / "a.cc", root, tmp_path / "passes")
        return "cached" if "passed before" in capfd.readouterr().out else passed

    first, second = checkout(tmp_path / "first"), checkout(tmp_path / "second")
    assert [check(first), check(first), check(second)] == [True, "cached", "cached"]

    (second / "a.h").write_text("int* pointer = 0;\n")
    assert [check(second), check(second)] == [False, False]
    (second / "a.h").unlink()
    assert check(second) is False
    shutil.copy(first / "a.h", second)
    (second / ".clang-tidy").write_text("{Checks: '-*,modernize-use-override'}")
    assert check(second) is True
    commands = second / "build/compile_commands.json"
    commands.write_text(commands.read_text().replace("-o a.o", "-Dpointer=1 -o a.o"))
    assert check(second) is False
