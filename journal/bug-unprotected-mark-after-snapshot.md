# A site node forgot the unprotected mark of a snapshot

**How it showed.** A node took a snapshot while the group ran without its witnesses, and restarted before its next frame. Its verdicts then lacked `unprotected`.

**Cause.** The mark was durable only inside logged frames. That of a snapshot or a query's reply was in memory.

**Fix.** `UnprotectedMark` stores it in a file before the chunk is used. Only a frame that shows a later CSN as protected removes it, so an older frame from a lagging peer no longer does.

**Test.** `WitnessedVerdictTest.everyNodeMarksUnprotectedVerdictUntilWitnessesCatchUp`.
