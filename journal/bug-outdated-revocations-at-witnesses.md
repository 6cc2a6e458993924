# Witnesses kept, or went back to, outdated revocations

**Who found it.** An independent tester (a model) showed the first case on real processes, and found the second by reading.

**How it showed.**

1. A member was revoked, and reinstated while the witnesses were cut off. When it became the leader, all three refused its links for as long as it led.
2. A deposed leader or a replaced group could connect and replace a witness's list by its own older one. That undid later revocations.

**Cause.** Only the leader sends the list, and a refused leader cannot. The list had no version, so the last one to arrive won.

**Fix.** A leader that reaches no two witnesses [hands over](bug-commits-without-witnesses.md) to a member that does, and that member sends the current list. Each list now has its CSN, and a witness ignores a lower one. A restored group's CSNs exceed all of its predecessor's.

**Tests.** `WitnessGateTest.onlyMemberThatReachesWitnessesBecomesLeader`, in which a cut stands for the refusal, and `WitnessRevocationsTest`.

**Cost.** Verdicts pause for about 5 s when a refused member is elected. One optional field, and the file `revocations-csn`, both of which 0.7.0 ignores. A list from a leader of 0.7.0 has no CSN, and is still taken.
