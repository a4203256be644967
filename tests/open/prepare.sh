#!/usr/bin/env bash
# Builds or installs, once, the other programs that some tests need.
# It goes on without what cannot be had here, and the tests that need that are skipped.
set -uo pipefail
cd "$(dirname "$0")/../.." || exit
OTHERS=$PWD/build/others

# gimbal VERSION COMMIT
gimbal() (
  [[ ! -x $OTHERS/$1/build/gimbal ]] || return 0
  mkdir -p "$OTHERS/$1" && git archive "$2" | tar -x -C "$OTHERS/$1" &&
    cd "$OTHERS/$1" && cmake --preset release >/dev/null &&
    ninja -C build -j "${JOBS:-$(nproc)}" gimbal
)

peers() {
  [[ -x $OTHERS/peers/bin/redis-server ]] ||
    timeout 300 micromamba create -y -q -p "$OTHERS/peers" -c conda-forge redis-server=8.8.0 redis-py=7.4.0
}

node_libraries() (
  cd tests/clients && { npm ls &>/dev/null || timeout 300 npm ci --ignore-scripts --no-audit; }
)

gimbal 0.3.0 aa31933d72844217132f5b97b749f13df99a75d8 ||
  echo "Going on without Gimbal 0.3.0, which is built from the git history."
peers || echo "Going on without Redis 8.8 and redis-py 7.4, which micromamba installs."
node_libraries || echo "Going on without the Node libraries, which npm installs."
