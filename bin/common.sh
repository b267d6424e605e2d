# Sourced by the scripts in this directory. Sets ROOT, LIBRARY_DIRECTORY and NATIVE_LIBRARY_OPTIONS, and JAVA_HOME to a JDK 25.

ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
LIBRARY_DIRECTORY=$ROOT/lib
if [[ -f $ROOT/pom.xml ]]; then
  LIBRARY_DIRECTORY=$ROOT/cli/target/lib
fi

NATIVE_LIBRARY_OPTIONS=("-Djava.library.path=$LIBRARY_DIRECTORY/native" -Dcom.amazon.corretto.crypto.provider.useExternalLib=true)

# The version is exact because the node uses an incubator module, whose API changes with each JDK release.
find_jdk() {
  local home java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if [[ -x $home/bin/java && -f $home/release && $(<"$home/release") == *'JAVA_VERSION="25'* ]]; then
      export JAVA_HOME=$home
      return
    fi
  done
  cat >&2 <<'MESSAGE'
auditlog: no JDK 25 was found. Install one, or set JAVA_HOME to it:
  Debian 13, Ubuntu 24.04:  sudo apt install openjdk-25-jdk-headless
  macOS:                    brew install --cask temurin@25
  Others:                   https://adoptium.net/temurin/releases/?version=25
MESSAGE
  exit 2
}

# Takes the name of a cache. A cache applies only to the class path that it was created with, and the JVM expands a
# wildcard in any order. It holds only unsigned classes, so all but a node use the crypto provider's unsigned copy.
get_class_path() {
  local LC_ALL=C IFS=:
  local jars=("$LIBRARY_DIRECTORY"/*.jar)
  if [[ $1 != node ]]; then
    jars=("${jars[@]/%\/AmazonCorrettoCryptoProvider-*//unsigned/AmazonCorrettoCryptoProvider.jar}")
  fi
  echo "${jars[*]}"
}

# Takes a cache file. One that is older than a jar holds that jar's earlier classes.
is_cache_current() {
  local jar
  for jar in "$LIBRARY_DIRECTORY"/*.jar; do
    [[ ! $jar -nt $1 ]] || return 1
  done
}

run_maven() {
  (cd "$ROOT" && "$(command -v mvn || echo ./mvnw)" --batch-mode --no-transfer-progress "$@")
}

find_jdk
