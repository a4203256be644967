#!/bin/bash
# run.sh "ENV.." ... : the nth call plays the nth variant; later calls print the pages that are left.
n=$(($(cat /tmp/trial.n 2>/dev/null || echo 0) + 1)); echo $n > /tmp/trial.n
cd ../candidate; touch /tmp/trial.pages
if ((n <= $#)) && [[ ${!n} != - ]]; then
  { echo "## ${!n}"; env ${!n} PYTHONPATH=tests /usr/bin/python3 -m benchmarks bad-day-18 --records 2M --unit 1.5 --events steady,zone-loss,zone-return 2>&1 |
    grep -E '^(steady|zone-|wrong|Trace|.*Error)' | tr -s ' ' | cut -c1-110; env ${!n} /usr/bin/python3 trial/trace.py 2>&1; } >> /tmp/trial.pages
fi
head -c 1950 /tmp/trial.pages; tail -c +1951 /tmp/trial.pages > /tmp/trial.rest; mv /tmp/trial.rest /tmp/trial.pages
