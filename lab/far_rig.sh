#!/bin/bash
cd $(dirname $0); t=$(( ($(date +%s) + 2) / 5 * 5 + 5 ))
for ((r = 0; r < $1; r++)); do for v in bare old new n50; do
  while (($(date +%s) < t)); do sleep 0.02; done; t=$((t + 6))
  if [[ $v == bare ]]; then echo -n "$v $(./new node0 5.5 bare); "; else echo -n "$v $(./$v node0 5.5); "; fi
done; echo; done
