# Sourced by the other scripts. Points JAVA_HOME at a JDK 25 or newer, whatever the default `java` is. A release has its own.

# A JVM decodes its arguments, its environment and file names by the locale, and no flag of its own overrides that.
{ export LC_ALL=C.UTF-8; } 2>/dev/null

find_jdk() {
  local candidate version on_path
  on_path=$(dirname "$(dirname "$(readlink -f "$(command -v java || echo /)")")")
  for candidate in "$(dirname "${BASH_SOURCE[0]}")/../runtime" "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release" 2>/dev/null || true)
    if [ -x "$candidate/bin/java" ] && [ "${version:-0}" -ge 25 ]; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Skycube needs a JDK 25 or newer. Install one, or point JAVA_HOME at it." >&2
  exit 2
}
find_jdk

# Prints where a distribution's ahead-of-time cache belongs. The JVM would run the old code in a stale cache without a word, so
# the name depends on the JDK and on all the code.
site_cache_of() {
  echo "$1/lib/site-$(cd "$1/lib" && { cat "$JAVA_HOME/release" skycube-*.jar; echo ./*.jar; } | cksum | tr ' ' -).aot"
}
