# Installs what the other scripts need, on Debian or one of its relatives. They source this file.
# Whatever is there already is left alone, so a second run needs neither root nor a network.
# shellcheck shell=bash

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export PATH=$target/tools/bin:${CARGO_HOME:-$HOME/.cargo}/bin:$PATH:/usr/sbin:/sbin

as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_get() {
    as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600 ${apt_options[@]+"${apt_options[@]}"} "$@" </dev/null
}

missing_packages() {
    local name
    for name; do
        [[ $(dpkg-query -Wf '${db:Status-Status}' "$name" 2>/dev/null) == installed ]] || echo "$name"
    done
}

# need_packages NAME...: installs the missing ones, and keeps them from starting services.
need_packages() {
    local missing
    if ! command -v dpkg-query >/dev/null; then
        echo "This is not Debian. If something is missing below, install your system's version of: $*" >&2
        return
    fi
    mapfile -t missing < <(missing_packages "$@")
    ((${#missing[@]})) || return 0
    install_packages "${missing[@]}"
    # To make room for those, apt removes a backport that conflicts with them, even one that we need.
    mapfile -t missing < <(missing_packages "$@")
    ((${#missing[@]} == 0)) || install_packages "${missing[@]}"
}

install_packages() (
    echo "Installing $*"
    policy=/usr/sbin/policy-rc.d
    if [[ ! -e $policy ]]; then
        trap 'as_root rm -f $policy' EXIT
        as_root sh -c "printf '#!/bin/sh\nexit 101\n' >$policy && chmod +x $policy"
    fi
    apt_get update
    apt_get install -y --no-install-recommends -o Dpkg::Options::=--force-confold "$@" >/dev/null
)

# from_suites "SUITE..." COMMAND...: runs the command with apt seeing only these suites of Debian. It adds no source to the machine.
from_suites() {
    local lists apt_options suite archive
    lists=$(mktemp -d)
    chmod 755 "$lists"
    mkdir -p "$lists/lists/partial"
    for suite in $1; do
        archive=debian
        [[ $suite != *-security ]] || archive=debian-security
        echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/$archive $suite main"
    done >"$lists/sources.list"
    apt_options=(-o "Dir::Etc::SourceList=$lists/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$lists/lists"
        -o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache=)
    "${@:2}"
    as_root rm -rf "$lists"
}

# unpack_packages DIR NAME...: puts the packages' files into DIR, which appears only once it is complete.
unpack_packages() {
    local debs package
    debs=$(mktemp -d)
    chmod 777 "$debs"
    (cd "$debs" && apt-get -qq ${apt_options[@]+"${apt_options[@]}"} download "${@:2}")
    rm -rf "$1.unfinished"
    mkdir -p "$1.unfinished"
    for package in "$debs"/*.deb; do dpkg-deb --extract "$package" "$1.unfinished"; done
    mv "$1.unfinished" "$1"
    rm -rf "$debs"
}

# Debian 12's own Ganesha ignores POSIX ACLs. This takes the one in its backports.
need_ganesha() {
    grep -qs acl_get_fd /usr/lib/*/ganesha/libfsalvfs.so && return
    grep -qsx VERSION_CODENAME=bookworm /etc/os-release || return 0
    from_suites "bookworm bookworm-backports" install_packages nfs-ganesha{,-vfs}/bookworm-backports
}

# need_kernel 6.1|6.12|newest: unpacks that kernel of Debian's, and busybox, into $target/tools/kernels/NAME.
need_kernel() {
    local suites="bookworm bookworm-security" package=linux-image-amd64 dir=$target/tools/kernels/$1 pinned=
    case $1 in
    6.1) pinned=linux-image-6.1.0-61-amd64 ;;
    6.12) pinned=linux-image-6.12.124+deb12-amd64 package=linux-image-6.12-amd64 ;;
    newest) suites+=" trixie-backports" package+=/trixie-backports ;;
    *) echo "The kernel is 6.1, 6.12 or newest, not '$1'." >&2 && exit 2 ;;
    esac
    need_packages qemu-system-x86 kmod debian-archive-keyring xz-utils
    [[ -d $dir ]] || from_suites "$suites" unpack_kernel "$dir" "$package" "$pinned"
}

# unpack_kernel DIR SERIES [PINNED]: Debian drops old kernels, so the series' newest stands in for one that is gone.
unpack_kernel() {
    local image=$3 parts
    apt_get update
    if [[ ! $image ]] || ! apt-cache "${apt_options[@]}" pkgnames "$image" | grep -xF "$image" >/dev/null; then
        [[ ! $image ]] || echo "Debian no longer has $image. Pin another in scripts/setup.sh." >&2
        image=$(apt-cache "${apt_options[@]}" depends "$2" | awk '/Depends: linux-image-[0-9]/ { print $2 }')
    fi
    echo "Unpacking $image"
    # From Linux 6.19 on, the image's package only depends on those that have the files.
    mapfile -t parts < <(apt-cache "${apt_options[@]}" depends "$image" | awk '/Depends: linux-[a-z]+-[0-9]/ { print $2 }')
    unpack_packages "$1" "$image" "${parts[@]}" busybox-static
}

# need_rust [COMPONENT...]: a toolchain as new as Cargo.toml asks for. It never changes the user's default.
need_rust() {
    local wanted found component
    wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    found=$(cargo --version 2>/dev/null | cut -d' ' -f2) || true
    if ! printf '%s\n' "$wanted" "${found:-0}" | sort --check=quiet --version-sort; then
        if ! command -v rustup >/dev/null; then
            need_packages ca-certificates curl
            curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path --default-toolchain none || {
                echo "Cannot download Rust. Install version $wanted or later (https://rustup.rs), and run this again." >&2
                exit 1
            }
        fi
        export RUSTUP_TOOLCHAIN=$wanted
        hash -r
        rustup run "$wanted" cargo --version >/dev/null 2>&1 || rustup toolchain install --profile minimal "$wanted"
    fi
    for component; do
        cargo "${component#rust}" --version >/dev/null 2>&1 || rustup component add "$component"
    done
}

# Debian 12 has promtool only inside the server's package, which would start at the next boot.
need_promtool() {
    command -v promtool >/dev/null && return
    local package=prometheus work
    apt_get update
    apt-cache show promtool 2>/dev/null | grep -q '^Filename' && package=promtool
    work=$(mktemp -d)
    unpack_packages "$work/files" "$package"
    install -D "$work/files/usr/bin/promtool" "$target/tools/bin/promtool"
    rm -rf "$work"
}

# It must be of the compiler's own LLVM. rustup has that one, and so has conda-forge.
need_profdata() {
    local version own
    version=$(rustc -vV | sed -n 's/^LLVM version: //p')
    own=$(rustc --print target-libdir)/../bin
    if [[ ! -x $own/llvm-profdata ]] && command -v micromamba >/dev/null; then
        own=$target/tools/llvm-$version/bin
        [[ -x $own/llvm-profdata ]] ||
            micromamba create --quiet --yes --prefix "${own%/bin}" --channel conda-forge "llvm-tools=$version"
    fi
    [[ -x $own/llvm-profdata ]] || rustup component add llvm-tools
    PATH=$own:$PATH
}

# need_crate NAME VERSION: a program from crates.io.
need_crate() {
    grep -qs "^\"$1 $2 " "$target/tools/.crates.toml" ||
        cargo install --quiet --root "$target/tools" --version "=$2" "$1"
}

# install_unoptimised NAME VERSION: a program from crates.io that takes far longer to optimise than it ever runs.
install_unoptimised() {
    CARGO_PROFILE_RELEASE_OPT_LEVEL=0 CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false \
        cargo install --quiet --locked --force --root "$target/tools" "$1@$2"
}

# One as new as .config/nextest.toml asks for. conda-forge has it ready built, and Debian 12 has none.
need_nextest() {
    local is_suitable=(cargo nextest show-config version)
    "${is_suitable[@]}" &>/dev/null && return
    if command -v micromamba >/dev/null &&
        micromamba create --quiet --yes --prefix "$target/tools/conda" --channel conda-forge cargo-nextest; then
        mkdir -p "$target/tools/bin"
        ln -sf ../conda/bin/cargo-nextest "$target/tools/bin/"
    fi
    "${is_suitable[@]}" &>/dev/null || install_unoptimised cargo-nextest 0.9.143
}

# Always this version, since each has rules of its own.
need_ruff() {
    local version=0.17.9
    [[ $(ruff --version 2>/dev/null) == "ruff $version" ]] && return
    python3 -m venv "$target/tools/python"
    "$target/tools/python/bin/pip" install --quiet --disable-pip-version-check "ruff==$version"
    install -D "$target/tools/python/bin/ruff" "$target/tools/bin/ruff"
    hash -r
}

need_fuse() {
    [[ -c /dev/fuse ]] || as_root modprobe fuse || {
        echo "There is no /dev/fuse. In a container, add: --device /dev/fuse --cap-add SYS_ADMIN" >&2
        exit 1
    }
}

# Builds the tests, and prints the path of the program that has those of the whole system.
system_tests() {
    need_rust >&2
    cargo test --locked --workspace --tests --no-run --message-format json-render-diagnostics |
        sed -n 's/.*"executable":"\([^"]*\/deps\/system-[^"]*\)".*/\1/p'
}
