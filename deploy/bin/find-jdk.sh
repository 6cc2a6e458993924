# Sourced by the launchers. find_jdk sets jdk_home to a Java 25 installation, or exits.

is_java_25() {
  [ -x "$1/bin/java" ] && grep -qs '^JAVA_VERSION="25[."-]' "$1/release"
}

find_jdk() {
  if [ -n "${OXBOW_JAVA_HOME:-}" ]; then
    jdk_home=$OXBOW_JAVA_HOME
    is_java_25 "$jdk_home" && return
    echo "oxbow: OXBOW_JAVA_HOME=$jdk_home is not a JDK 25; correct it or unset it" >&2
    exit 1
  fi
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for jdk_home in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    is_java_25 "$jdk_home" && return
  done
  echo "oxbow: no JDK 25 found; install one (package openjdk-25-jdk, or https://adoptium.net) and set JAVA_HOME to it" >&2
  exit 1
}
