"""The scripts that first showed a bug which has since been fixed. Each must pass, and one whose set-up fails has failed.

The first lines of those in mended/ describe the old bug. Those in scripts/ now show what is left of theirs, and the settings
here bring back the workload that was mended. One that depends on the machine's speed is `exhaustive`, so CI leaves it out.
"""

from pathlib import Path

import pytest

from known.test_scripts import run_script


def case(script, in_ci=False, **settings):
    marks = [] if in_ci else [pytest.mark.exhaustive]
    return pytest.param(Path(__file__).parent / f"{script}.py", settings, marks=marks, id=Path(script).name)


@pytest.mark.parametrize("script, settings", [
    # An open bug fails this one now and then: see journal/bug-a-second-recovery-needed-a-slot-twice.md.
    case("mended/server_does_not_start_after_cuts_in_a_recovery"),
    case("mended/backup_frees_its_copy_beside_an_empty_disk"),
    case("mended/frozen_proxy_repeats_at_another_server"),
    case("mended/wrong_address_leads_to_another_server"),
    case("scripts/failed_watch_aborts_a_later_plain_transaction", in_ci=True, LATER_KEY="visits"),
    case("scripts/cancelled_move_to_new_backups_is_overtaken", REWRITTEN_KEYS="3000"),
    case("scripts/large_slot_with_many_deletions_stays_at_two_copies", DELETED_KEYS="50000"),
    case("scripts/deletions_take_a_waiting_filler_past_its_memory", DELETED_DIGITS="123456789"),
])
def test_mended_bug(script, settings):
    verdict, output = run_script(script, settings)
    print(output)
    assert verdict is not None, "its set-up failed, or it ran out of time"
    assert verdict.startswith("ok: "), verdict
