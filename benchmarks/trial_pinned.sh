#!/bin/bash
if [ "$1" = server ] && [[ "$*" =~ --name\ s([0-9]+).*--threads\ ([0-9]+) ]]; then n=${BASH_REMATCH[1]}; t=${BASH_REMATCH[2]}
 c=$(for i in $(seq $t); do echo $(( (n*t+i) % 4 )); done | paste -sd,); exec taskset -c $c /tmp/cost/${B:-a} "$@"; fi
exec /tmp/cost/${B:-a} "$@"
