#!/usr/bin/env bash
# Builds or installs, once, the other programs that some tests need.
# It goes on without what cannot be had here, and the tests that need that are skipped.
set -uo pipefail
cd "$(dirname "$0")/../.." || exit

# The programs are kept where every checkout finds them, and build/others has links to them.
CACHE=${XDG_CACHE_HOME:-$HOME/.cache}/gimbal/others
mkdir -p "$CACHE" build/others
exec {lock}<"$CACHE"
flock "$lock"

# link FOLDER_IN_CACHE NAME
link() { rm -rf "build/others/$2" && ln -s "$CACHE/$1" "build/others/$2"; }

# build_gimbal COMMIT
build_gimbal() (
  work=$(mktemp -d) || exit
  trap 'rm -rf "$work"' EXIT
  git archive "$1" | tar -x -C "$work" && cd "$work" && cmake --preset release >/dev/null &&
    CCACHE_BASEDIR=$work CCACHE_NOHASHDIR=1 ninja -C build -j "${JOBS:-$(nproc)}" gimbal &&
    install -D build/gimbal "$CACHE/$1/build/gimbal"
)

# gimbal VERSION COMMIT
gimbal() {
  { "$CACHE/$2/build/gimbal" --help &>/dev/null || build_gimbal "$2"; } && link "$2" "$1"
}

# conda NAME PACKAGE=VERSION...
conda() {
  local folder
  folder=$(IFS=+ && echo "${*//=/-}")
  if [[ ! -e $CACHE/$folder/complete ]]; then
    rm -rf "${CACHE:?}/$folder"
    timeout 300 micromamba create -y -q -p "$CACHE/$folder" -c conda-forge "${@:2}" || return
    touch "$CACHE/$folder/complete"
  fi
  link "$folder" "$1"
}

node_libraries() (
  cd tests/clients &&
    { npm ls &>/dev/null || timeout 300 npm ci --ignore-scripts --no-audit --prefer-offline; }
)

gimbal 0.3.0 aa31933d72844217132f5b97b749f13df99a75d8 ||
  echo "Going on without Gimbal 0.3.0, which is built from the git history."
conda peers redis-server=8.8.0 redis-py=7.4.0 ||
  echo "Going on without Redis 8.8 and redis-py 7.4, which micromamba installs."
conda valkey valkey-server=9.1.0 ||
  echo "Going on without Valkey 9.1, which micromamba installs."
node_libraries || echo "Going on without the Node libraries, which npm installs."
