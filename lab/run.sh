#!/bin/bash
# Each call runs the next of the experiments that it is given.
cd "$(dirname "$0")/.."
n=$(cat lab-count 2>/dev/null || echo 0); echo $((n + 1)) > lab-count
[ $n = 0 ] && /usr/bin/python3 lab/lab.py topology && /usr/bin/python3 lab/lab.py warm share=0.45
shift $n && [ -n "$1" ] && eval "timeout -s INT -k 5 ${LIMIT:-100} env ${1/lab/\/usr\/bin\/python3 lab\/lab.py}" 2>&1
exit 0
