# A diverged member passes its wrong results to the sites that it feeds

**Open.**

- **Found by** the author of the [confirmed hints](bug-wrong-value-spreads-through-hints.md), by reasoning. It showed in the simulator when a change of the digests' schedule stopped a site node in `RepairTest`.
- **Symptom.** A member holds a wrong record, as after bad memory, and executes a site's receipts on it. All three nodes of the site store 509 in place of 501 as committed. The member stops within seconds, but the site serves that value until its own digests reach the record, which can take a week.
- **Cause.** A site takes each frame from one member. Nothing tells it when that member turns out to have diverged.
- **Why it is open.** A member could withhold frames while a vote on a difference is open, or the sites could compare the range of a vote at once. Both change the protocol, and neither was tried.
- **Test.** One assertion of `RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload` is expected to fail. The rest requires that each site node repairs itself, once.
