# A second recovery applied later revocations and closings to the writes of a late round

- **Found by** an independent tester (a model) of restores, who saw a committed receipt become `forbidden`. An earlier one had seen hundreds of extra `version_closed` exceptions, which the same test reproduces.
- **Cause.** The first round marks the positions of the repeated catalog changes. A late round hides them from its writes, but their new CSNs follow the marks. The next recovery or undo compared only CSNs.
- **Fix.** A write that ran after such a change is listed for it. So a node reports whether its write has that cause, and if not, the write runs without the change. No revocation or closing rejects a write that had committed. An undo takes the flag from the archived replay step.
- **Cost.** One field in a report.
- **Why the checks missed it.** The seeds with late sites change no catalog.
- **Test.** `RecoveryEnvironmentTest.writesOfALateRoundStillPrecedeTheRepeatedChangesInTheNextRecovery` and `repeatedRevocationDoesNotRejectAListedWriteOfALateRound`.
