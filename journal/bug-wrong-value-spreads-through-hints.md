# One member's wrong record reaches all five

- **Found by** a model that read the commit group's code, and reproduced it in one process.
- **Symptom.** A member held `available` = 999 in place of 1, under the right version, as after bad memory. It prepared a block with a receipt, and the other members stored 1000. No digest could find that, since all five agreed.
  One live write did the same through a supplied value. If an audit did see the difference, it stopped the healthy auditor.
- **Cause.** A member checked a hint's base by its version, or by the absence of a later change, and never by its value. Supplied values were only sampled. Each member drew its audits alone, so an auditor was always in the minority.
- **Fix.** No member takes a record on one other member's word.
  - A hint carries a CRC-32C of each base value. Its preparer names a second member, which reads the same records and sends the others a confirmation (`StoreVerifier`). That lists the keys on which it found anything else.
  - A member compares those keys with its own records, and all keys if the confirmation is late. It executes the components that differ. So no ordered command awaits a confirmation.
  - Supplied values go to a second member, which passes on those that it holds too.
  - The preparer draws the audits, so all members execute the same block, and each keeps its own result.
  - A difference stops nobody by itself. Every member is told to compare the record with the group (`RangeVote`), and one that differs from a majority stops.
- **Not chosen.** These were judged from the code, and not built.
  - *Compare the checksum only if the value is cached.* It is nearly free, but a large store's keys are mostly cold, and those would still spread.
  - *Every member reads every base.* That gives up what hints gain on [cold keys](cold-keys.md#five-members-with-hints).
  - *Only the second member compares, and tells nobody.* The other three would still install the wrong result, and outvote it.
- **Not covered.**
  - Two members with the same wrong record can [confirm each other](bug-two-members-confirm-wrong-record.md).
  - A preparer could still [compute a wrong result from right values](bug-wrong-hinted-result-is-installed.md). Since that fix, no member uses an unconfirmed hint.
  - A member of release 0.7.0 still trusts every hint.
  - The diverged member still [fed its wrong results to sites](bug-diverged-member-feeds-sites.md), which has been fixed since.
- **Tests.** `RepairTest.stopsOnlyTheDivergedMemberThatReceivesAnUpload` covers hints on cached and cold keys, and supplied values. Before the fix it found 509 in place of 501, and 10 in place of 2.
  `MemberAgreementTest` compares a member that uses hints, supplied values and provisional passes with one final pass. Its seeds mix both command versions, hints without checksums, a lagging verifier and wrong records at the preparer.
  Every simulator seed now loses, delays and damages confirmations too, and fails on any reported difference.
- **Cost.** The group reads each cold base twice in place of once, and a hint grows by four bytes for each base with a value. Supplied values arrive one hop and one read later.
  While both releases run, members of 0.8.0 execute the backlogs that members of 0.7.0 receive, and neither release uses the other's supplied values. Protocol 8 gains three messages. No stored format changes.

## The cost in a storm

Commit 17ed6c41 and its parent ran alternately. All five members and the driver shared three cores of a machine with a load average of 95 to 160, so the times are very noisy.

```
oxbow bench commit --workload cold --sites 10 --writes 400000 --keys 300000 --outage 1s --no-witnesses --seed N --jvm-options=-Xmx1200m
```

| Seed | Heal, s: before, after | A member's CPU time, µs a write: before, after | Of that in `commit-verify` | `store_reads`: before, after |
| --- | --- | --- | --- | --- |
| 1 | 19.4, 17.4 | 25.7, 23.8 | 1.1 | 58,000, 119,000 |
| 2 | 19.2, 22.8 | 25.3, 30.5 | 1.4 | 56,000, 121,000 |
| 3 | 18.3, 21.8 | 24.5, 29.0 | 1.3 | 55,000, 116,000 |

The heal took 9% longer on average, and between 10% less and 19% more in single pairs. Three pairs do not separate that from the noise. The verifier's own share is steadier, at under 5% of a member's CPU time.

`store_reads` leaves the verifier's reads out, and still doubled. So members often read bases themselves, and the group made about three times the reads in all.
In a further run, `commit_unconfirmed_hints` showed why: on these saturated cores, the confirmations of about a quarter of the drain's hints were late. In the simulator's drains about 0.3% were.
On five machines, whose cold reads reach the disk, it about doubled the full storm's heal time. A block now waits for its confirmation, and a replica set keeps its verifier. [storm-0.8.md](storm-0.8.md) has the cost that remains.
