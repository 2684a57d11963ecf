# Finds or installs the programs that build and run Bullpen. Other scripts source this file.
# shellcheck shell=bash

readonly JDK_VERSION=25
readonly CACHE_DIRECTORY=${XDG_CACHE_HOME:-${HOME:-/var}/.cache}/bullpen

exit_with_error() {
    echo "bullpen: $1" >&2
    exit 1
}

# Holds the lock $1 until the calling shell exits. The lock is a symbolic link to its owner's process ID.
acquire_lock() {
    local lock=$1 owner
    mkdir -p "${lock%/*}"
    [[ -w ${lock%/*} ]] || exit_with_error "cannot write to ${lock%/*}; change its permissions"
    until ln -s "$$" "$lock" 2>/dev/null; do
        owner=$(readlink "$lock" || true)
        if [[ -n $owner ]] && ! kill -0 "$owner" 2>/dev/null; then
            rm -f "$lock"
        fi
        sleep 0.2
    done
    held_lock=$lock
    trap 'rm -f "$held_lock"' EXIT
}

# Installs the conda-forge package $2 as $CACHE_DIRECTORY/$1 unless it is there. $3 is what to install otherwise.
# Further arguments are packages to install with it.
install_package() (
    local prefix=$CACHE_DIRECTORY/$1 package=$2 description=$3 installer
    shift 3
    [[ ! -f $prefix/complete ]] || exit 0
    installer=$(command -v micromamba || command -v conda) ||
        exit_with_error "install $description, or install micromamba so that it can be downloaded"
    acquire_lock "$prefix.lock"
    [[ ! -f $prefix/complete ]] || exit 0

    echo "bullpen: installing $package from conda-forge into $prefix" >&2
    rm -rf "$prefix"
    "$installer" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$package" "$@" \
        >&2 </dev/null || exit_with_error "could not download $package; install $description"
    touch "$prefix/complete"
)

# Prints the home directory of the first JDK that has the required version, or nothing.
find_jdk() {
    local compiler home
    compiler=$(readlink -f "$(command -v javac)" || true)
    for home in "${JAVA_HOME:-}" "${compiler%/bin/javac}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
        /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/*/Contents/Home \
        ~/.sdkman/candidates/java/* ~/.jdks/*; do
        if [[ -x $home/bin/javac ]] && grep -qs "^JAVA_VERSION=\"${JDK_VERSION}[.\"]" "$home/release"; then
            echo "$home"
            return
        fi
    done
}

# Exports JAVA_HOME.
select_jdk() {
    JAVA_HOME=$(find_jdk)
    if [[ -z $JAVA_HOME ]]; then
        install_package "jdk-$JDK_VERSION" "openjdk=$JDK_VERSION" "JDK $JDK_VERSION (https://adoptium.net)"
        JAVA_HOME=$CACHE_DIRECTORY/jdk-$JDK_VERSION/lib/jvm
    fi
    export JAVA_HOME
}

# Puts the command $1 on PATH, from the conda-forge package $2 if necessary.
require_command() {
    if ! command -v "$1" >/dev/null; then
        install_package "$2" "$2" "$2"
        PATH=$PATH:$CACHE_DIRECTORY/$2/bin
    fi
}

# As require_command, for a program that conda-forge lacks. It installs the Debian package $1 only when run as root.
require_system_command() {
    command -v "$1" >/dev/null && return
    if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
        exit_with_error "install $1, for example with: sudo apt-get install $1"
    fi
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install --yes -qq --no-install-recommends "$1"
}

# Prints the heap options for the command $1. A node in the foreground is assumed to have the machine to itself.
list_heap_options() {
    # The heap is touched at start-up, so that no step waits for page faults. -Xmx overrides its size. State is outside it.
    case $1 in
        worker)
            echo -XX:+AlwaysPreTouch -XX:InitialRAMPercentage=27 -XX:MaxRAMPercentage=27 \
                "-XX:ErgoHeapSizeLimit=$(($(getconf _NPROCESSORS_ONLN) + 2))g"
            [[ ! -d /sys/kernel/mm/transparent_hugepage ]] || echo -XX:+UseTransparentHugePages
            ;;
        broker) echo -XX:+AlwaysPreTouch -XX:InitialRAMPercentage=25 -XX:ErgoHeapSizeLimit=3g ;;
    esac
}

# Replaces this process by the command-line interface. The directory $1 has its jars, and $2 its JVM argument files.
run_bullpen() {
    local library_directory=$1 options_directory=$2
    shift 2
    local command=${1:-} option_files=("@$options_directory/common.options")
    [[ " $* " != *" --help "* ]] || command=help
    [[ ! $command =~ ^(coordinator|broker)$ ]] || option_files+=("@$options_directory/node.options")
    [[ ! $command =~ ^(worker|broker)$ ]] || option_files+=("@$options_directory/collector.options")
    [[ ! $command =~ ^(coordinator|worker)$ ]] || option_files+=("@$options_directory/$command.options")
    # The JVM decodes arguments and file names in the encoding of the locale, which no Java option overrides.
    export LC_ALL=C.UTF-8
    local class_path="$library_directory/*" plugin_directory=${BULLPEN_PLUGIN_DIRECTORY:-$BULLPEN_HOME/plugins}
    if [[ -d $plugin_directory ]]; then
        # Plug-ins come last, so that the libraries which they bundle do not replace Bullpen's.
        class_path+=":$(readlink -f "$plugin_directory")/*"
    elif [[ -n ${BULLPEN_PLUGIN_DIRECTORY:-} ]]; then
        echo "bullpen: BULLPEN_PLUGIN_DIRECTORY is $plugin_directory, which is not a directory" >&2
        exit 1
    fi
    # shellcheck disable=SC2046,SC2086 # The options are lists of words.
    exec "$JAVA_HOME/bin/java" "${option_files[@]}" $(list_heap_options "$command") ${BULLPEN_JAVA_OPTIONS:-} \
        -Dbullpen.home="$BULLPEN_HOME" --class-path "$class_path" io.bullpen.cli.BullpenCommand "$@"
}
