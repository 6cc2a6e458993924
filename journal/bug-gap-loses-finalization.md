# A gap that lost the finalization could not be confirmed

**How it showed.** A fleet of release 0.6.0 was upgraded and finalized, and got the new freight pack. It was then restored from the backup that precedes the upgrade.
`confirm-gap` waited for the lost procedures, whose registration needed `upgrade finalize`. That command refused, because forked nodes report no release. With `--ignore-catalog-changes`, committed writes of the new procedures were rejected.

The failed `procedure register --freight` also left three procedures in their new versions, and closed their old ones.

**Cause.** The finalization counted as a change to repeat after the resubmission, since it needs every node's report. But the lost writes and procedures depend on it. A pack's registrations are separate writes, of which the first had committed.

**Fix.** A lost finalization blocks the resubmission like a lost procedure. `upgrade finalize` skips its check of the nodes while the gap's report lists one, because the admin has made that decision before.
`procedure register` runs several definitions on a copy of the catalog before it sends any. Another admin's concurrent change or a lost connection can still interrupt it, and repeating it is safe.

**Test.** `UpgradeCommandsTest`, `LostCatalogChangesTest.lostFinalizationPrecedesTheResubmission`.

The first fix asked every group for its gap. One that had never been restored refused that, and `upgrade finalize` printed the refusal in place of the nodes that blocked it. `UpgradeCommandsTest.groupThatWasNeverRestoredNamesTheNodesToo` covers that.
