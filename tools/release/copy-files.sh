#!/bin/sh
# Copies the files of a release archive that need no build into OUTPUT_DIRECTORY: the manual, the
# journal, the examples, the deployment files and the TypeScript client's sources.
set -eu

output_directory=${1:?usage: copy-files.sh OUTPUT_DIRECTORY}
mkdir -p "$output_directory"
# --dereference stores the OpenAPI file in place of the link to it in docs/.
tar -cf - -C "$(dirname "$(readlink -f "$0")")/../.." --dereference \
  --exclude=deploy/bin --exclude=node_modules --exclude=dist --exclude='*.tgz' \
  README.md CHANGELOG.md LICENSE docs journal examples deploy clients/typescript |
  tar -xf - -C "$output_directory"
