# A changed result reached its scanner as a plain success

- **Found by** a pilot (by a model) of release 0.6.0.
- **Symptom.** A write that was predicted with one pallet and committed with another had the verdict `committed`, `applied`. Only a supervisor could see its exception, and a restarted application no longer had the prediction.
- **Cause.** A verdict had nothing of its write but the content hash.
- **Fix.** A verdict has a `ResultChange`. A run of version 3 says that its verdicts are as predicted unless marked, so such a verdict takes no further byte. A changed one uses the outcome code that no verdict has.
  The write log derives the change from the write, as it does the verdict. A duplicate at another site keeps its own prediction if that differs, and that site reports it. Other nodes see it only if the session has a first verdict there too.
- **Rejected.** Reading the write's exception at each look-up needs no format. But a supervisor can clear the exception while the scanner is off, and a duplicate's is listed at only one site. `changed` would then be false.
- **Limits.** A write from before the finalized upgrade has no `changed`, since its site may be unable to read the new run. A retry within one replica set can be told another prediction than the copy that commits,
  and the verdict can be reported before that retry is uploaded. No node can repair that, so the verdict describes the first copy. The retry's prediction is still listed as an exception.
- **Tests.** `ResultChangeTest`, and `PredictionCheck` in the simulator and in `torture`.
