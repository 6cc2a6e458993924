# One member's wrong computation reached all five

- **Found by** a model that read the commit group's code. It was shown in one process, and never seen on real ones.
- **Symptom.** A member prepared a block, read the right records and computed a wrong result, as after bad memory. The others installed that result. All five then agreed, so no digest found it.
- **Cause.** A [confirmation](bug-wrong-value-spreads-through-hints.md) covered the records that a hint read, and not the results. Only an audit executed the block again: at most one hint in 256.
- **Fix.** The verifier gets the block and the values that the preparer read (`HintInputs`). It executes the block on them, and encodes the hint with the preparer's encoder (`HintReplay`). It confirms only an identical body, so every present and future field is covered.
  That needs none of the verifier's records, so a verifier that lags still confirms the results. No member uses an unconfirmed hint, not even its preparer.
- **Not chosen.** These were judged from the code, and not built.
  - *The preparer executes twice.* It finds a flipped bit in one run, but no lasting fault, such as a damaged catalog in memory.
  - *The verifier executes on its own records.* It saves sending the values. But the verifier lacks the unordered blocks that the hint builds on, and each record that it has not reached would cost four executions.
  - *A second member executes in the block's turn, and the others roll back.* That is as many executions, on the ordered path, and the cache has no rollback.
- **Tests.** `HintValidationTest.anUnauditedWrongExecutionChangesNoRecord` was the expected failure. `MemberAgreementTest.aHintWithAnyWrongByteIsRefused` changes each byte of a body's results in turn.
  `copiesPartsAndLeaderChangesGiveTheResultOfOneFinalPass` compares a hinted member with one plain pass. It mixes wrong hints, chains of blocks, duplicates, resends through two sites, split blocks, blocks that are ordered twice and replaced previews.
  In a third of the simulator's seeds, one hint in four has a wrong result under a right checksum. The other seeds fail if a verifier refutes any hint.

## The wait

A late confirmation now costs five executions, where it cost some reads. So every prepared block waits for its confirmation, and the wait had to change four times.

| Attempt | Result |
| --- | --- |
| The former timeout of 0.4 s | On three saturated cores, a member executed 354,000 of 600,000 writes in place of 150,000. Those executions starved the verifiers further. A stalled verifier also cost a lone backlog too much in `AdmissionTest` |
| 3 s while any confirmations arrive, and a second verifier for an overdue block | 214,000 executions. But the simulator's seed 8 loses many hints, and made too little progress |
| 160 ms plus eight times the median delay, up to 3 s, and a second verifier after 35% of that | In seed 3, a site drained nine blocks every 2 s. A second verifier's delay included the wait for the first, so lost hints raised the timeout, which raised that delay |
| The same, with each delay counted from its own request. A hint without a reply lowers the median, and no block waits while most get none | Kept. `VerifiersTest` has both cases |

The third attempt also failed the simulator's seed 84, at e8ca5f68, where a backlog drained at 13 writes a second. An independent tester (a model) traced it: in 88 of the last 89 s, a block of that site was waiting for a confirmation, for up to 3 s.
With the same history until the drain and a timeout of 1 ms from then on, the seed passed. It also passes with the fourth attempt, which changes its history.

Blocks that await confirmations also count towards the preparer's queue. Without that, late backlogs overtook early ones in `AdmissionTest`.

## Cost

The group executes each backlog write twice in place of once, and a large live block waits for one more execution and a round trip. The preparer sends the block and its inputs to one member. `Hint.derivation` replaces a field of protocol 8, and no stored format changes.

The build before both fixes (65bb6fb0) and one with them and [the digests of changes](bug-diverged-member-feeds-sites.md) ran alternately. The second also has 40 minutes of unrelated commits.
All five members and the driver shared three cores of a machine with a load average of over 100, so the times are noisy. Every verdict was checked.

```
oxbow bench commit --workload reservations --sites 10 --writes 600000 --keys 300000 --live-sites 1 --live-rate 10 --outage 1s --no-witnesses --seed N --jvm-options=-Xmx1200m
```

| Seeds 1, 2 and 3 | Before | After |
| --- | --- | --- |
| A member's CPU time, µs a verdict | 12.5, 11.7, 13.0 | 14.8, 13.1, 16.9 |
| Of that in `commit-verify` | 0.3, 0.3, 0.3 | 2.4, 2.1, 2.4 |
| Of that in `commit-feed` | 0.5, 0.5, 0.5 | 0.8, 0.7, 0.9 |
| A member's executions, without its verifier's | 139,000, 134,000, 140,000 | 153,000, 151,000, 150,000 |
| Heal, s | 13.6, 12.7, 14.2 | 15.9, 13.9, 18.2 |
| Live verdict p99 in the drain, ms | 478, 384, 502 | 732, 736, 399 |

**A verdict costs each member about 2.5 µs more, or 20%, and the heal took 18% longer.** Two earlier pairs, with other timeouts, were worse: 10.3 against 15.0 µs, and 17 against 32 µs for `--workload standard` with two live sites. The second was not repeated.
The storm on five machines [takes 97 to 102 s with this fix, and took 80 s without it](storm-0.8.md#with-the-second-execution). The first run's 102 s had equalled an earlier figure from slower machines, which wrongly suggested that the fix was free.

In one profile of the verifier, 45% of the samples were in the executions, 20% in the encoder, 14% in the reads and 10% in decoding the block. So a checker that encodes nothing would save at most 0.5 µs, and would repeat every rule of the format.

`AdmissionTest.leaderShedsItsSitesInAStorm` failed for seed 8 with the second attempt above, and passed with the third. That was the known tie between the leader's third upload and the followers' measured paces, which any change of timing draws again.
