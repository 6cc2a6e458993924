#!/bin/sh
# Builds a stand-in for the next release in OUTPUT_DIRECTORY, and prints its installation's path.
#
# It is this checkout with the next feature version, link protocol, command format and write format,
# each of which this checkout's build refuses. `oxbow bench upgrade` can then show that this release
# can be upgraded one node at a time, before it is published and can no longer change.
set -eu

output_directory=${1:?usage: build-successor.sh OUTPUT_DIRECTORY}
root=$(dirname "$(readlink -f "$0")")/../..
mkdir -p "$output_directory"
(cd "$root" && git ls-files -co --exclude-standard -z | tar --null -T - -cf -) |
  tar -xf - -C "$output_directory"
cd "$output_directory"

# Replaces the value of the constant $2 in the class $1 by the expression $3, where \3 is the old value.
set_constant() {
  file=$(find core node -path "*/src/main/*/$1.java")
  grep -Eq "(int|String) $2 = " "$file" || { echo "$1 has no constant $2" >&2 && exit 1; }
  sed -Ei "s/((int|String) $2) = (.*);/\1 = $3;/" "$file"
}

set_constant FeatureVersion CURRENT '\3 + 1'
set_constant LinkProtocol CURRENT '\3 + 1'
set_constant Command PREVIOUS_FORMAT_VERSION 'FORMAT_VERSION - 1'
set_constant Command FORMAT_VERSION '\3 + 1'
set_constant WriteLayout FORMAT_VERSION '\3 + 1'
set_constant Release VERSION '\3 + "-successor"'
./oxbow --version >&2
readlink -f .build/current
