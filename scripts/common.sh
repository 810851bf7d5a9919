# Shared by the scripts in this directory. Changes to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

python_environment=build/python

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

# Builds commit $2 of this repository with $3 processes, as build/releases/$1/twinfer. The user's cache keeps the binary.
build_release() {
  local cache=${XDG_CACHE_HOME:-$HOME/.cache}/twinfer/releases/$2 source=build/releases/$1/source
  mkdir -p "$cache" "build/releases/$1"
  if ! "$cache/twinfer" --version >/dev/null 2>&1; then
    rm -rf "$source"
    mkdir "$source"
    git archive "$2" | tar --extract --directory "$source"
    (cd "$source" && cmake --preset release --log-level=WARNING && ninja -C build/release -j "$3" twinfer)
    cp "$source/build/release/bin/twinfer" "$cache/twinfer.$$"
    mv "$cache/twinfer.$$" "$cache/twinfer"
    rm -r "$source"
  fi
  ln -sf "$cache/twinfer" "build/releases/$1/twinfer"
}

# Runs the module $1 of scripts/jobs. Further arguments go to the module.
run_job_module() {
  cd scripts
  exec /usr/bin/python3 -m "jobs.$1" "${@:2}"
}

# Writes the seeds of each fuzz target to a subdirectory of $1.
write_fuzz_seeds() {
  (cd build/fuzz && bin/fuzz --write-seeds="$1")
  PYTHONPATH=tests "$python_environment/bin/python" tests/fuzz/generate_seeds.py "$1"
}

# Runs the fuzz target whose seeds are in the directory $1. Failing inputs go to build/fuzz/runs/TARGET.
run_fuzz_target() {
  local target=${1##*/}
  mkdir -p "build/fuzz/runs/$target"
  cd "build/fuzz/runs/$target"
  ../../bin/fuzz --target="$target" -max_total_time="${FUZZ_SECONDS:-20}" -timeout=60 -seed=1 -rss_limit_mb=4096 \
    -print_final_stats=1 "$1" 2>&1 | tee log | tail --lines=80
}
