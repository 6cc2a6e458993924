#!/bin/sh
# Adds this release's data directories, backup, archive and outboxes to the fixtures that every
# later build must open. Run it on the release's final code, and commit the result.
set -eu

cd "$(dirname "$(readlink -f "$0")")/../.."
. deploy/bin/find-jdk.sh
find_jdk
version=$(sed -n 's|^  <version>\(.*\)</version>|\1|p' pom.xml)
simulator=testing/simulator

if [ -e "$simulator/src/test/fixtures/$version.zip" ]; then
  echo "release $version has its fixtures, which must never be replaced" >&2
  exit 1
fi

JAVA_HOME=$jdk_home mvn -B -ntp -q -Dquick -pl $simulator -am test \
  -Dtest='ArchiveFixtureTest,DataDirectoryFixtureTest,OutboxTest' -Dsurefire.failIfNoSpecifiedTests=false
(cd clients/typescript && npm ci --silent && npm run --silent build &&
  node --test dist/test/unit/released-outboxes.test.js >/dev/null)

cp clients/java/target/release.outbox "clients/java/src/test/outboxes/$version.outbox"
cp clients/typescript/dist/release.outbox "clients/typescript/test/fixtures/outboxes/$version.outbox"
cp $simulator/target/archive.zip "$simulator/src/test/archives/$version.zip"
cp $simulator/target/backup.zip "$simulator/src/test/backups/$version.zip"
echo "$version,$(cat $simulator/target/backup-receipt-csn)" >>$simulator/src/test/backups/receipts.csv
cp $simulator/target/data-directories.zip "$simulator/src/test/fixtures/$version.zip"
git status --short
