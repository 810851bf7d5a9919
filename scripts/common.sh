# Shared by the scripts in this directory. Changes to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

python_environment=build/python

# Installs the Debian packages that are listed in the given files and are still missing.
install_packages() {
  local missing_packages=() package privileged=()
  for package in $(cat "$@"); do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
  if ((${#missing_packages[@]} > 0)); then
    ((EUID == 0)) || privileged=(sudo)
    echo "Installing ${missing_packages[*]}" >&2
    "${privileged[@]}" apt-get update -qq
    "${privileged[@]}" env DEBIAN_FRONTEND=noninteractive \
      apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}" >/dev/null
  fi
}

# Builds a CMake preset. Further arguments go to `cmake --build`.
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build --preset "$1" --parallel "$(nproc)" "${@:2}"
}

install_test_tools() {
  install_packages scripts/packages.txt scripts/test_packages.txt
  [[ -x $python_environment/bin/pip ]] || /usr/bin/python3 -m venv "$python_environment"
  "$python_environment/bin/pip" install --quiet --requirement tests/requirements.txt
}
