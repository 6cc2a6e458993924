# A restore ignored or erased commits that a surviving disk held

- **Found by** an independent tester (a model) of disasters, in seven scenarios.
- **Symptom.** "Restore again" exited with 0 and left out the commits of the third witness or of the archive, and the witness then deleted them. It also replayed a wrong registration of an unconfirmed gap. A first restore said "exact" beside a newer backup, gave up the last witness at its first obstacle, and read the archive only after it had fenced the group. The archive did not lead across a generation that never ran.
- **Cause.** The highest generation always won, even if it was one start record. Witnesses deleted what conflicted with it. The restore read only the sources that the command line named, and some only after its claim.
- **Fix.** `RestorePlan` reads all sources and has every refusal, before the claim and again after it. A generation is provisional until it commits or its gap is confirmed, and `LogSelector` may replace it until then. Witnesses copy conflicting entries aside, serve them, and take them back if their lineage returns. The schedule keeps the earlier backups while a gap is unconfirmed. The archive finds a fork point in a start record.
- **Cost.** Optional fields in `witness.proto` and in a backup's descriptor. A witness copies the conflicting suffix on its main loop, and refuses the join if it has no room. A restore replays twice if a newer backup has unwitnessed commits, or if the chosen log changes at the claim. It lists the backups and reads the archive's last files. If the sites have followed an empty generation that is then set aside, the admin must confirm a gap although nothing is lost. A gap restore now refuses a last witness that it cannot use.
- **Test.** `RestorePlanTest`, and `FencingTest.replacedEntriesSurviveACrashAndReturnWithTheirLineage`. The simulator repeats a restore that has missed a witness (`WitnessLosses`), first at seed 37.

## Options

- **Always set an empty generation aside.** The sites that had followed it would be forked by every repeated restore. So it stays unless a source has more.
- **Tell a provisional generation by executing it.** That is exact, but a backup from beyond its fork point cannot execute it, and such a backup is the evidence. So the selector reads the entries' kinds.
- **Refuse whenever a source has a commit that the history lacks.** A third witness often has an entry that was never released. Once the group has committed, every later restore would be refused for it. The report names it instead.
- **Open each retained backup to see whether its gap was confirmed.** The descriptor has that now, and the restore opens no further store.

## The model

`testing/model/restore_plan.py` has the witnesses' half of the earlier model of log repair, with repeated and interrupted restores, overrides and unprotected periods. Its first version failed at seed 102201: a named backup inside a provisional generation hid a newer backup's commits. The restore refuses that case, and names an earlier backup.
Logs that are set aside count for the highest position, because an interrupted restore may have set a served generation aside. 400,000 seeds found no violation without that rule, so only this argument supports it.

## Limits

- A backup inside a provisional generation makes that final if no earlier backup is retained. The report names what it lacks.
- A witness of release 0.7.0 still deletes conflicting entries.
- A replacement machine has no node file, so its restore knows the archive only from `--archive` or `--set`.
