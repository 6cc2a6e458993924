# The upgrade guide left old scanners without answers at a cut site

- **Found by** an independent tester (a model), with the Java libraries of 0.7.0 and 0.8.0 in a rolling upgrade, before the release.
- **Symptom.** After `finalize`, a scanner of 0.7.0 with a token for all sites got `deferred` for `reserve_oldest_pallet` and for a conflict at a cut site. Before, it was told the pallet. No write was lost.
- **Cause.** That library sends no `attempt`, so the node [cannot rule out another copy](bug-resend-names-another-choice.md). The changelog said to upgrade the scanners before `finalize`, but the guide's steps had them after it.
- **Fix.** The guide upgrades the scanners first. In the same run, the new library got its answers from a site of 0.7.0, from a mixed site and after `finalize`.
- **Test.** None, since only the manual changed. `ResentChoiceTest` covers the node's answers.
- **Cost.** None.
