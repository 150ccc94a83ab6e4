# shellcheck shell=bash

# Exports JAVA_HOME for the first Java 25 or later that has the given tool (java or javac).
find_java() {
  local tool=$1 home
  is_recent_java "${JAVA_HOME:-}" "$tool" && return
  while IFS= read -r home; do
    if is_recent_java "$home" "$tool"; then
      export JAVA_HOME=$home
      return
    fi
  done < <(java_homes "$tool")
  cat >&2 <<END
feedshift: found no Java 25 with $tool in JAVA_HOME, PATH or the usual folders.
Install a JDK 25 (apt install openjdk-25-jdk, brew install --cask temurin@25, or
https://adoptium.net), or point JAVA_HOME at one.
END
  return 1
}

java_homes() {
  local on_path
  if on_path=$(command -v "$1"); then
    on_path=$(readlink -f "$on_path")
    echo "${on_path%/bin/*}"
  fi
  printf '%s\n' /usr/lib/jvm/*25* /usr/lib/jvm/*
  if [[ -x /usr/libexec/java_home ]]; then
    /usr/libexec/java_home -v 25+ 2>/dev/null || true
  fi
}

# Reads the release file, which is far quicker than starting the JVM to ask it.
is_recent_java() {
  [[ -n $1 && -x $1/bin/$2 && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= 25))
}
