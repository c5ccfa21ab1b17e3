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
