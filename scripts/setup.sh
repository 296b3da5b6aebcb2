# shellcheck shell=bash
# The set-up that run.sh, test.sh and .ci/run share. Source it from the repository's root.

say() { printf '\n== [%d:%02d] %s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$*" >&2; }

# The processors that this process may use, within its container's quota.
usable_cores() {
  local cores quota period
  cores=$(nproc)
  if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
    quota=$(((quota + period - 1) / period))
    cores=$((quota < cores ? quota : cores))
  fi
  echo "$cores"
}

# The largest source files take about 1.5 GiB each to compile.
compile_jobs() {
  local cores free_mib limit jobs
  cores=$(usable_cores)
  free_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
  if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
    free_mib=$((limit / 1048576 < free_mib ? limit / 1048576 : free_mib))
  fi
  jobs=$((free_mib / 1500 < cores ? free_mib / 1500 : cores))
  echo $((jobs > 1 ? jobs : 1))
}

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

is_installed() { [[ $(dpkg-query -W -f '${db:Status-Status}' "$1" 2>/dev/null) == installed ]]; }

# install_packages PURPOSE... installs what is missing for those lines of the package list.
install_packages() {
  local purpose packages package missing=()
  while read -r purpose packages; do
    [[ -n $purpose && " $* " == *" $purpose "* ]] || continue
    for package in $packages; do
      [[ $package != *:* || $package == *:$(dpkg --print-architecture) ]] || continue
      is_installed "$package" || missing+=("$package")
    done
  done <packaging/debian-packages.txt
  # Node.js from elsewhere brings its own npm, and conflicts with Debian's.
  if ! command -v npm >/dev/null; then missing+=(npm); fi
  ((${#missing[@]} > 0)) || return 0

  say "Installing ${missing[*]}"
  as_root apt-get update -qq
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}" >&2
  # Debian has just started an etcd that nobody asked for. Local clusters run their own.
  if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
    as_root systemctl disable --now etcd
  fi
}

# build FOLDER TARGET [CMAKE_OPTION...]
build() {
  local folder=$1 target=$2
  shift 2
  say "Building $target in $folder/"
  CMAKE_GENERATOR=Ninja CMAKE_CXX_COMPILER_LAUNCHER=ccache \
    cmake -S . -B "$folder" --log-level=WARNING "$@" >&2
  cmake --build "$folder" --target "$target" --parallel "$(compile_jobs)" >&2
}

# run_ctest FOLDER [OPTION...]
run_ctest() { ctest --output-on-failure --no-tests=error --timeout 900 --progress --test-dir "$@"; }
