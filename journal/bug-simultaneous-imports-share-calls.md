# Two simultaneous imports of one principal could both make a call

- **Found by** the author of the [fleet's call ledger](bug-import-ledger-is-local.md), by reading.
- **Symptom.** Import A had claimed a batch at headquarters and not yet sent it. Import B, of the same principal and with one of those rows, started there. Both made the call.
- **Cause.** B found no trace of A's calls, took A for interrupted, and released them. A's calls do not depend on its claim.
- **Fix.** B first sends a write without effects under each of A's undecided ids, through the last shared call. The first write to commit owns an id, so each call has either run or can never run. B then checks again, and releases only the cancelled calls. A gets `sequence_reused`, and stops.
- **Resuming A.** Its session is now unusable. So B first writes a marker in a session of its own, and A's next run derives another import id from it. That run is checked like any new import: it names the rows that either import has made, or makes all calls if there are none.
- **Options that failed.** Refusing B would let an import that failed before it sent anything block its corrected file. A `requires` on the claim is part of a write's content, so imports of earlier releases could not resume.
- **Cost.** One look-up for each import, and up to 1,001 empty writes and a second check for a cancellation. A cancelled import that has made calls does not resume by itself: the admin removes the rows that it names.
- **Tests.** `CommandLineTest.simultaneousImportsMakeACallOnce`, which was an expected failure, and `cancelledImportRunsAgainIfTheOtherMadeNoCall`.
