# The storm after the fixes of release 0.8.0

## Question

Release 0.8.0 has a second member confirm every record that a hint or a supplied value relies on. On one overloaded machine that tripled the group's reads. What does it cost when each member has its own disk and 8 cores, and what brings the heal toward 68 s?
One machine cannot say, since its members share their cores and one disk. The smallest cluster that can is that of [storm-runs.md](storm-runs.md#method): five members, a driver and three witnesses, taken as they come.

## Method

The warehouse storm of [storm-runs.md](storm-runs.md#method), with 48,000,000 writes and the settings of [benchmarks.md](../docs/reference/benchmarks.md#the-commit-group-across-machines). Both releases store the same rows, so all runs start from the store that 0.7.0 loaded, and 0.8.0 finalizes it first.
The first five members lost up to 50% of their time to their hosts. The two worst were replaced once, by whatever came, because no variant could be told from another. The later machines lost 0 to 59%, and one ran 80% slower in one run without any steal.

## The cost of the confirmations

One run each, on the first machines, with an outage of 20 or 30 s. **Their answers were not checked**, and the hosts differ too much for more than a rough order.

| Build | Heal, s | Disk reads/s at a member | Hosts took |
| --- | --- | --- | --- |
| 0.7.0 | 142 | 6,000 to 28,000 | 2 to 34% |
| a27f0d29, with the confirmations as first built | **274** | 40,000 to 47,000, for half of the rate | 2 to 17% |
| A block awaits its confirmation, and a replica set keeps its verifier | 171 | 21,000 to 55,000 | 1 to 29% |
| Also few links at a time, and the two changes of the block cache | 117 | 18,000 to 34,000 | 0 to 17% |
| Also live previews and later compaction, with variants | 185 | 14,000 to 39,000 | 1 to 32%; three members lost 20 to 50% for most of it |

So the fix had **about doubled the heal time**, where three shared cores had shown 9%.

- A fifth of the confirmations were late. Every member then read those blocks' records on the ordered path, and its executor waited for backlog for a third of the time.
- With the wait, none was late, and the disks became the limit. The verifiers' sites doubled what the block cache had to hold, and nearly every cold key cost two reads.

## Each change

Variants were switched every 16 s within one storm, so each figure has only two to five intervals.

| Change | By itself | Decision |
| --- | --- | --- |
| A block awaits its confirmation, and a replica set keeps its verifier | 274 to 171 s; not separated | Kept. A block with under 64 cold records does not wait, since a lone backlog lost 0.4 s to one stalled verifier in `AdmissionTest` |
| The earliest links get the most credit and are prepared up to 8 blocks ahead. Live reads bypass the block cache in a drain, and a hit renews an aging block | 171 to 117 s, on better hosts; not separated. Reads for each backlog write fell from 0.6 to 0.3 | Kept. **It has a cost:** 43% of the blocks have a stale component and are decoded at every member, against 21% |
| Chains of 4 blocks in place of 16 | 24% are decoded in place of 40%, at the same rate | 8. A link with a longer chain goes last, and is not stopped, so a lone backlog keeps its pace |
| 4,500 live blocks a second in a storm, in place of 9,000 | 584,000 verdicts/s in place of 524,000. The live p50 rose from 129 to 140 ms, and the p99 of a second stayed at about 215 | Kept |
| Live commands are speculated 12 ms after their preview | A p50 about 3 ms lower, which is within the noise. The executor awaited live commands for 11% of its time in one later run, and for 18% in another | Kept; its gain is not established |
| More than five preparers | Eight changed nothing while the budget was the limit. Once prepared blocks were the limit, **seven took 145.5 s in place of 102**: the block cache overflowed, each member read 36,000 to 49,000 blocks a second, and 8% of the confirmations timed out | Five. Four was not tried |
| Compaction waits for 512 files in place of 256 | Two members had spent 1.4 cores on it in a storm's last 40 s. No later run compacted | Kept |
| A lagging member tells the senders that it should not verify | Not measured. Members that were seconds behind had still got a quarter of the supplied values, and confirmed few | Kept |
| Verification in the idle class, and shared by the inverse square of the delay | 116 to 102 s, one run each. The budget was the limit for 11% of the time in place of 43%, and the typical second's p99 fell from 240 to 195 ms | Kept |

Wrong guesses and mistakes:

- I replaced the weights by a plain round robin, as simpler. The slowest member then verified the most, at a priority that delayed its ordered commands.
- Two replaced machines loaded their stores with the newer build, whose CSNs differ. Both found that they had diverged, stopped and began to rebuild, and that run was void.

## Three pairs

On the later machines, with an outage of 120 s. Every verdict and record was checked, and no run had a violation. **The three runs of 0.8.0 are three builds**, since each run showed something to try. Only run 4 has the members' final design, so that has one run and not three.

| Run | Build | Heal, s | Live p99 in the storm, and before it, ms | A member's µs a verdict | Hosts took |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.7.0 | 87.5 | 337, 143 | 8.4 to 9.5 | 0 to 7% |
| 2 | 4855d7d8 | 116.2 | 300, 140 | 11.0 to 12.5 | 0 to 2% |
| 3 | 0.7.0 | 89.5 | 336, 151 | 8.1 to 9.1 | 0 to 8% |
| 4 | 3a2be55f without the others' later commits, and with a profiler for 20 s | 102.2 | 395, 97 | 9.3 to 10.7 | 0 to 7% |
| 5 | 0.7.0 | 92.2 | 790, 314; the driver itself paused for 0.9 s | 6.9 to 10.0 | 0 to 27% |
| 6 | Run 4's design with seven preparers, which was not kept | 145.5 | 300, 117 | 12.9 to 13.0 | 1 to 8% in its first 44 s |

On these machines, that design healed about 14% more slowly than 0.7.0, where the target was 68 s.

[where-the-time-goes.md](where-the-time-goes.md#release-080) has the last run's tables, and what stands in the way.

## With the second execution

The question: what does [executing each block at its verifier](bug-wrong-hinted-result-is-installed.md) cost, and does a paused member keep its target across machines? These are other machines, taken as they came. Their hosts took at most 10%, and they were much faster for 0.7.0.

| Run | Build | Heal, s | Live p99, ms | A member's µs a verdict | Its disk reads a second | Answers |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0c18c2f1, on a store that it had loaded | 102.3 | 264 | 10.2 to 10.5 | 30,000 to 50,000 | Checked |
| 2 | 0.7.0 | 56.8 | 268 | 6.0 to 6.5 | 11,000 to 35,000 | Not checked |
| 3 | a8403583, with a profiler for 20 s | 97.1 | 240 | 9.6 to 10.2 | 26,000 to 56,000 | Not checked |
| 4 | 0.7.0 | 57.6 | 224 | 6.4 to 6.7 | 6,000 to 34,000 | Checked |
| 5 | 707c383b | 101.0 | 259 | 9.5 to 10.9 | 21,000 to 47,000 | Checked |
| 6 | 0.7.0 | 65.6 | 259 | 6.4 to 7.3 | 7,000 to 29,000 | Checked |
| 7 | 65bb6fb0: the second read, without the second execution | 80.4 | 357 | 7.9 to 8.7 | 30,000 to 48,000 | Checked |
| 8 | 707c383b, with a follower and then the leader paused for 15 s | 123.5 | 586 | 10.9 to 12.2 | | Checked |

After runs 2 and 3, the driver's heap outgrew its machine during the check; `-Xmx25g` ended that. The three builds of runs 1, 3 and 5 have one design, and differ in other fixes and in the timeout of a confirmation.

**Release 0.8.0 heals this storm two thirds more slowly than 0.7.0, which met the target here.** The second read adds about 20 s, and the second execution another 20 s. Both are kept, since without them one member's wrong record or result reaches all five.

In run 8, the paused follower caused three seconds with a live p99 of 1,164, 1,156 and 1,831 ms, and the paused leader one with 1,111 ms.
