# Builds a module of the checkout at $BULLPEN_HOME when its sources have changed. Other scripts source this file.
# shellcheck shell=bash

build_directory=$BULLPEN_HOME/.build
# shellcheck disable=SC2034 # The scripts that source this file use it.
jvm_options_directory=$BULLPEN_HOME/server/cli/src/main/resources/jvm

# Hashes contents rather than modification times, so that a build stays valid when the tree is copied.
compute_source_hash() (
    cd "$BULLPEN_HOME" || exit
    find pom.xml ./*/*/pom.xml ./*/*/src/main -type f -exec cksum {} + | LC_ALL=C sort | cksum | tr ' ' -
)

# Each build gets its own directory, so that a rebuild never changes the jars of running nodes.
build_distribution() (
    local module=$1 name=$2 distribution=$3 staging=$build_directory/staging log=$build_directory/maven.log
    acquire_lock "$build_directory/lock"
    [[ ! -d $distribution ]] || exit 0

    echo "bullpen: building; the first build downloads its libraries" >&2
    require_command mvn maven
    rm -rf "$staging"
    cd "$BULLPEN_HOME" || exit
    if ! mvn --batch-mode --threads 1C --projects ":bullpen-$module" --also-make -Dmaven.test.skip \
        -Ddistribution.directory="$staging" package >"$log" 2>&1 </dev/null; then
        grep -m 10 ERROR "$log" >&2 || true
        exit_with_error "the build failed; see $log"
    fi
    mv "$staging" "$distribution"
    # shellcheck disable=SC2012 # The names are hashes.
    (cd "$build_directory" && ls -dt "$name"-* | tail -n +4 | xargs rm -rf)
)

# Sets $distribution to a directory whose name begins with $2, and whose lib/ has the current jars of the module $1.
ensure_distribution() {
    distribution=$build_directory/$2-$(compute_source_hash)
    if [[ ! -d $distribution ]]; then
        build_distribution "$1" "$2" "$distribution"
    fi
}
