# After a restore, a site uploaded nothing until it had replayed its tail

- **Found by** `oxbow torture --restores 10` with seed 277585507643019. Two `RecallWriter`s had no verdict for 180 s. None of the run's 259,346 writes was lost.
- **Symptom.** A site with a long or costly tail is connected to the restored group, but its writes stay tentative for as long as one replay of the tail takes.
  If the next restore or cut comes first, the site commits nothing in that generation. It drains without an operator once the faults end.
- **Cause.** `Uplink.exchange` disables the upload while `isChangingHistory()`, because blocks build on the committed vector of the published view. That view changes its history only at the end of a rebase,
  and a rebase onto another lineage replays every write (`CommittedPrefix.needsFullReplay`), also after an exact restore. The tail held most of a `costly_batch`, which takes about 15 s to execute.
  A site's writes commit in order, so the recalls waited behind it.
- **Evidence.** The failed run's directory was not kept. A run with the same seed, `--restores 5 --sites 4 --duration 2m` and a trace of each slow verdict delayed the same write, sequence 23 at site-002.
  The site's node reported the waiting writes as tentative whenever it was ready, so the client had missed no verdict. The longest wait was 145 s, so this run passed. The tail grew to 28,000 writes.

  | Generation | Site-002 | Costly writes committed, of 600 |
  | --- | --- | --- |
  | 1 | Connected, with faults | 88 |
  | 2 to 4 | Connected for about 6 to 15 s each | 0 |
  | 5 | Connected without faults. The first costly write committed after about 15 s, and the tail was empty after about 37 s | 512 |

- **Fix.** While the view is of the former history, blocks build on the vector and the catalog of the installed snapshot (`TailUploadSource`). The former vector may name writes that the group lacks after a gap.
- **What remains.** The writes commit meanwhile, but the site shows their verdicts only when its rebase ends.
- **Cost.** None.
- **Test.** `UploadAfterRestoreTest.uploadAfterARestoreStartsBeforeTheTailIsReplayed` failed before. `torture --restores` was not repeated.
