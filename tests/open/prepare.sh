#!/usr/bin/env bash
# Builds or installs, once, the other programs that some scripts of open bugs need.
# It goes on without what cannot be had here, and the scripts that need that are skipped.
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

gimbal 0.1.0 60206d17ef0d5b27bfff3475a4427b17cc3e625d ||
  echo "Going on without Gimbal 0.1.0, which is built from the git history."
gimbal 0.2.0 389f854014151810630091d974bc9664ee3d1fd6 ||
  echo "Going on without Gimbal 0.2.0, which is built from the git history."
peers || echo "Going on without Redis 8.8 and redis-py 7.4, which micromamba installs."
node_libraries || echo "Going on without the Node libraries, which npm installs."
