# Shared by the scripts in this directory. Changes to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

python_environment=build/python
# tests/conftest.py forms the groups.
# shellcheck disable=SC2034 # The scripts use it.
pytest_command=("$python_environment/bin/pytest" -ra --numprocesses "$((($(nproc) * 2 + 1) / 3))" --maxprocesses 12
  --dist loadgroup --no-loadscope-reorder)

run_apt_get() {
  local privileged=()
  ((EUID == 0)) || privileged=(sudo)
  "${privileged[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq --yes --no-install-recommends -o DPkg::Lock::Timeout=300 "$@" >/dev/null
}

# Installs the Debian packages that are listed in the given files and are still missing.
install_packages() {
  local missing_packages=() package
  for package in $(cat "$@"); do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
  if ((${#missing_packages[@]} > 0)); then
    echo "Installing ${missing_packages[*]}" >&2
    run_apt_get update
    run_apt_get install "${missing_packages[@]}"
  fi
}

# Builds a CMake preset. Further arguments go to `cmake --build`.
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build --preset "$1" --parallel "$(nproc)" "${@:2}"
}

# Unpacks the given Debian packages under build/services, where tests/conftest.py adds their programs to the PATH.
# Installing them would enable system services that listen on the network.
unpack_service_packages() {
  local package dependencies
  for package in "$@"; do
    [[ ! -d build/services/$package ]] || continue
    echo "Unpacking $package under build/services" >&2
    run_apt_get update
    # Orthanc's plugin depends on Orthanc, which must not be installed either.
    dependencies=$(apt-cache show --no-all-versions "$package" | sed -n 's/, orthanc ([^)]*)//; s/^Depends: //p')
    run_apt_get satisfy "$dependencies"
    rm -rf build/services/.partial
    mkdir -p build/services/.partial
    (cd build/services/.partial && apt-get download -qq -o APT::Sandbox::User=root "$package" &&
      dpkg-deb --extract ./*.deb root && mv root "../$package")
    rm -r build/services/.partial
  done
}

install_test_tools() {
  install_packages scripts/packages.txt scripts/test_packages.txt
  unpack_service_packages orthanc orthanc-webviewer postgresql-15 prometheus
  [[ -x $python_environment/bin/pip ]] || /usr/bin/python3 -m venv "$python_environment"
  "$python_environment/bin/pip" install --quiet --requirement tests/requirements.txt
}
