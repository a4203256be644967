#!/usr/bin/env bash
# Checks a model exhaustively, or that a planted bug in it is found.
#   check.sh holds|fails [-DBUG=NAME] [-DEPOCHS=4 -DNO_READS] [-DWIDE] [-DLOSS] [-DFIRST=WAY -DTHEN=WAY]
#   check.sh holds|fails silence.pml [-DBUG=NAME] [-DPROMISES]
set -euo pipefail
expected=$1
shift
name=membership.pml
if [[ ${1-} == *.pml ]]; then
  name=$1
  shift
fi
model=$(realpath "$(dirname "$0")/$name")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

spin -a "$@" "$model"
gcc -O1 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -o pan pan.c
./pan -n -w23 >report || true
cat report
if [[ $expected == holds ]]; then
  grep -q 'errors: 0' report && ! grep -qE 'Search not completed|too small' report
else
  grep -q 'assertion violated' report
fi
