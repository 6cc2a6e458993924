# A recovery gave a sequence to the write that had reused it

- **Found by** simulator seed 340000151, once the seeds retired a site before two recoveries.
- **Symptom.** A committed receipt was lost. Another site had accepted a different write with its id.
- **Cause.** The rejection `sequence_reused` was repeated before the first write had run, because that write's site was late, or its verdict was of an older generation.
- **Fix.** Such a rejection waits while reports are missing, and no write is postponed behind it.
- **Cost.** Its replica set can be held.
- **Why the checks missed it.** No seed had both a reused sequence and such a site.
- **Test.** `RecoveryOrderTest.writeThatReusedASequenceDoesNotReplaceTheFirst`.
