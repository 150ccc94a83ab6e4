# shellcheck shell=bash

# Brings ROOT/.build/feedshift.jar up to date with the sources in the checkout ROOT.
build_if_stale() {
  local root=$1 sum
  sum=$(cd "$root" && find pom.xml ./*/pom.xml ./*/src/main -type f -print0 |
    LC_ALL=C sort -z | xargs -0 cksum | cksum)
  is_built "$root/.build" "$sum" || build "$root" "$sum"
}

is_built() {
  [[ -f $1/feedshift.jar && -f $1/sources.sum && $(<"$1/sources.sum") == "$2" ]]
}

build() (
  cd "$1" || exit
  mkdir -p .build
  # The lock is a link to its holder's pid, so one left by a killed build can be told apart.
  until ln -s $$ .build/lock 2>/dev/null; do
    if [[ ! -w .build ]]; then
      echo "feedshift: cannot build, since $1/.build is not writable" >&2
      exit 1
    fi
    if holder=$(readlink .build/lock) && ! kill -0 "$holder" 2>/dev/null; then
      rm -f .build/lock
    fi
    sleep 0.2
  done
  trap 'rm -f .build/lock' EXIT
  is_built .build "$2" && exit
  if ! command -v mvn >/dev/null; then
    echo "feedshift: building needs Maven (apt install maven, or brew install maven)" >&2
    exit 1
  fi
  echo "feedshift: building..." >&2
  if ! mvn -B -q -T 1C -DskipTests -pl cli -am package </dev/null >.build/build.log 2>&1; then
    tail -n 30 .build/build.log >&2
    echo "feedshift: the build failed; its whole output is in $1/.build/build.log" >&2
    exit 1
  fi
  # Running nodes hold the old jar open, and a rename leaves it whole for them.
  cp cli/target/feedshift/lib/feedshift.jar .build/next.jar
  mv .build/next.jar .build/feedshift.jar
  echo "$2" >.build/sources.sum
)
