# A rerun of an import wrote committed chunks again

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A record rule rejected the sixth chunk of 6,000 records. A site then reserved all stock of a record in the first chunk. After the cause was removed, the same command restored that stock, and it was reserved twice.
- **Cause.** A rejected chunk ends its session, because each chunk requires the one before. The next run opened a new session and started it at the first chunk.
- **Fix.** The rerun finds the committed prefix of each earlier session by binary search, and sends a `noop` in the place of each of those chunks. Chunk n thus stays write n in every session,
  so the sessions that release 0.2.0 left mean the same. Starting the new session at the rejected chunk would have changed that numbering.
  A rejection now names its chunk's line, and says that a changed file is a new import.
- **Cost.** After a rejection, one empty write for each committed chunk of that session, and a logarithmic number of look-ups.
- **Why the checks missed it.** The only test of a rerun killed the command; none rejected a chunk that was not its session's first.
- **Test.** `CommandLineTest.rerunAfterARejectedChunkSkipsTheCommittedOnes`.
