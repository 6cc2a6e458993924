# An upgrade's checks miss a write and a member of the older release

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Before `finalize`, an upgraded site node acknowledged an inline write with a new function, or `put_records` with `create_only: false`, which its peers of 0.6.0 could not run. And in an upgrade from 0.6.0, `upgrade status` said that every node ran the release while one member did not.
- **Cause.** Only registrations compared a program's format with the feature version, and `put_records` tested the argument's value, not its presence. The command asked the members only in a fleet of feature version 2.
- **Fix.** `WriteValidator.checkProgram` refuses any program that a node which links it may be too old for, and `put_records` refuses the argument. The command always asks the members and the witnesses.
- **Test.** `FeatureVersionTest.siteRefusesWhatItsPeersOfAnEarlierReleaseCannotRun`. The command's fix needs a process of 0.6.0, so only the tester's script shows it.
- **Cost.** None.
