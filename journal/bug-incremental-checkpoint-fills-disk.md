# A returning member exited at every start, because its checkpoint did not fit

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A member that had missed 18,000 writes had 100 MiB free, and needed 40 MiB more once caught up. It downloaded an incremental checkpoint, ran out of space while installing it, and did so again at each start. With 55 MiB free it took a full copy, and caught up.
- **Cause.** The check of free space covered only the download. A full copy is renamed into place, but an incremental one is written again, into both logs and the store. A pending installation was repeated without any check.
- **Fix.** An incremental download needs three times its size, and is otherwise refused like one that does not fit. That factor is an estimate, so an installation also ends at once if less than the download's size is free.
  The member then deletes the download, and asks for the rest or for a full copy. This also frees a member that an earlier release left in that state.
- **Cost.** With between one and three times the changes' size free, a member takes a full copy where the changes might have fitted.
- **Tests.** `MemberCatchUpTest.memberWithoutRoomToInstallTheChangesTakesAFullCopy` and `memberThatRestartsWithoutRoomToFinishAnInstallationTakesAFullCopy`.
