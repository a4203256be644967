"""Runs clang-tidy on one file, unless it has passed with the very same inputs."""

import hashlib
import json
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from .job import CACHE

TIDY = "clang-tidy-16"
# It finds the same headers as clang-tidy does, which GCC would not.
PREPROCESSOR = "clang++-16"


def flags_of(source: Path, build: Path) -> list[list[str]]:
    """For each command that compiles it; clang-tidy checks them all."""
    commands = [shlex.split(entry["command"])
                for entry in json.loads((build / "compile_commands.json").read_text())
                if entry["file"] == str(source)]
    return [words[1:words.index("-o")] for words in commands]


def included_files(source: Path, flags: list[str]) -> list[str]:
    rule = subprocess.run([PREPROCESSOR, *flags, "-w", "-D__clang_analyzer__", "-M", source],
                          capture_output=True, text=True, check=True).stdout
    return shlex.split(rule.replace("\\\n", " "))[1:]


def digest_of_inputs(source: Path, root: Path) -> str | None:
    """The same in every checkout. It covers whole files, since comments and macros count too.
    None if the inputs are unknown."""
    program = Path(shutil.which(TIDY) or TIDY).stat()
    inputs: list[object] = [program.st_size, program.st_mtime]
    settings = [folder / ".clang-tidy" for folder in source.parents if folder.is_relative_to(root)]
    files = [str(file) for file in settings if file.exists()]
    commands = flags_of(source, root / "build")
    try:
        files += [file for flags in commands for file in included_files(source, flags)]
    except subprocess.CalledProcessError:
        return None
    inputs += [commands, *((file, hashlib.sha256(Path(file).read_bytes()).hexdigest())
                           for file in files)]
    text = json.dumps(inputs, ensure_ascii=False).replace(str(root), "")
    return hashlib.sha256(text.encode()).hexdigest() if commands else None


def check(source: Path, root: Path, passes: Path) -> bool:
    digest = digest_of_inputs(source, root)
    if digest and (passes / digest).exists():
        print("It has passed before.")
        return True
    if subprocess.run([TIDY, "-p", root / "build", "--quiet", source]).returncode != 0:
        return False
    # It may have been edited meanwhile.
    if digest and digest == digest_of_inputs(source, root):
        passes.mkdir(parents=True, exist_ok=True)
        (passes / digest).touch()
    return True


if __name__ == "__main__":
    sys.exit(not check(Path(sys.argv[1]).resolve(), Path.cwd(), CACHE / "tidy"))
