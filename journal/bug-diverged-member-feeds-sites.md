# A diverged member passed its wrong results to the sites that it fed

- **Found by** the author of the [confirmed hints](bug-wrong-value-spreads-through-hints.md), by reasoning. It showed in the simulator when a change of the digests' schedule stopped a site node in `RepairTest`.
- **Symptom.** A member held a wrong record, as after bad memory, and executed a site's receipts on it. All three nodes of the site stored 509 in place of 501 as committed. The member stopped within seconds, but the site served that value until its own digests reached the record, which can take a week.
- **Cause.** A site took each frame on one member's word.
- **Fix.** Each member sends the others a digest of each command's changes, which is a sum of CRC-32Cs (`Epoch.computeDigests`). It sends a frame only once another member has the same digests (`ChangeAgreement`).
  A member that two others contradict closes its feeds. It stops as damaged if three others share another digest. That takes one message, so any divergence in what members write is now found in the command that causes it.
- **Not chosen.** Withholding frames during a vote, or telling the sites its range, needs a difference to have been noticed. A write on a cached wrong record, without a hint, starts no vote.
- **Not covered.**
  - A member that has passed a command without its digest abstains, as after a restart or a checkpoint. So does one of release 0.7.0. Two abstentions release an undisputed command, since one quorum must suffice. A member also trusts what it had flushed before its own start.
  - A member still answers reads from its own records, and makes snapshots of them. So a wrong record that no write uses can reach a client or a site, until [the digests of ranges](bug-divergence-is-found-late.md) find it.
- **Tests.** `RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload` had the expected failure. It now requires that no site node stores the wrong value or stops. Only its case with delayed digests needs the withholding. `ChangeAgreementTest` has the rules. Every simulator seed fails if two members' digests differ.
- **Cost.** A verdict reaches a site when the second member has executed it, and its digest has arrived. If every other member is behind, the feed waits for the fastest of them. If a bug makes all five differ, no site gets frames.
  Each epoch sends four more messages, which protocol 8 gains. [The measurements](bug-wrong-hinted-result-is-installed.md#cost) have the CPU time, about 0.3 µs a verdict in `commit-feed`.
