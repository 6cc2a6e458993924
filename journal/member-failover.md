# A killed, paused or slow member at peak

## Problem

In a storm on five machines, a killed leader delayed live verdicts by 1.6 s, and a paused follower by 3.6 s. The slowest member led for 30 s, while the group gave a third fewer verdicts.
The targets are 1.5 s for any failed member, and 10% of the heal time for a leader at half speed.

## The parts of the delay

`MemberFailureTest` has three sites with a round trip of 50 ms, and witnesses. The figures are the median and the highest of six seeds, in milliseconds of virtual time. The verdicts' ages are sampled every 50 ms.

| Fault | Part | Before | After |
| --- | --- | --- | --- |
| The leader is killed | Detection and election | 1,011; 1,386 | 583; 606 |
| | The witnesses' links and gate | About 40 | About 40 |
| | **Longest verdict** | **1,075; 1,450** | **650; 650** |
| The leader is paused | Detection and election | 1,001; 1,031 | 576; 631 |
| | **Longest verdict** | **1,050; 1,250** | **675; 750** |
| A follower is paused, or loses power | **Longest verdict** | **3,000; 3,150** | **750; 850** |
| A follower is killed | **Longest verdict** | **200; 200** | **200; 200** |

Nearly all of it was detection. A site waited for its link's timeout of 3 s, since the members announced only new leaders. The 1,386 ms is an election that took a second attempt.
The new link and the resend take about 200 ms, as the killed follower shows. The witnesses cost little, so their links are still opened by the new leader.

## Detection

| Option | Decision |
| --- | --- |
| Shorter link timeouts at the sites | Not built. A site cannot tell a paused member from a lost packet, and thin uplinks would pay for it |
| Upload to two members, and subscribe to two | Not built. It doubles the uplink's bytes and the members' work all the time |
| A shorter leader timeout | Not chosen. It also scales the limits of lag and readiness, and every pause above it causes an election |
| **A quorum of members agrees that one is silent** | Chosen. They report ten times a second over a LAN, and arriving bytes count, so a slow link is not silent |

A wrong decision about a follower costs its sites one move, for which they open the new link first. A wrong one about the leader costs an election, so that happens once in 30 s at most.
A second leader that fails within that time is replaced after the timeout of 1 s, as before. Sites with a slow or long uplink have no watch, and keep their own timeouts.

The watch link could be at the paused member itself. It now avoids the members of the feed and the upload.

A member that grants a pre-vote does not stand for 100 ms, and of two simultaneous pre-candidates the later by name gives way. Without that, a rival could start while the first synced its term.

A hint's verifier is chosen in rotation, so a paused or lagging member owed a quarter of the confirmations, and every member then read those records itself. Members that lag by 0.3 s are now skipped.

## A slow leader

The leader of a storm has no sites and half of a share of the backlog, so its execution delay can look normal while its host stops it. Each round still waits for it several times.

| Measure | Outcome |
| --- | --- |
| Steal time from `/proc/stat` | Not built. It misses a quota, and other processes |
| The lateness of the main loop's timers | Depends on the role: on shared cores, a healthy leader had 57 to 68%, and its followers 35 to 45% |
| **The lateness of timers on an idle loop** | Chosen. With two cores each, healthy members had 6 to 12% in either role, and one that was stopped for half of the time 57 to 67% |

The leader hands over once it has stalled for 15 points more than its best follower for a second. It names that follower, since a random successor is often on the second busiest host.
Stalls cause no third election within a minute.

## Real processes

Each member had two idle cores, with TLS and witnesses. A run of `bench commit --workload standard` had 24 backlogs and 3,000 live writes/s, and checked every answer. Two runs shared the machine, on separate cores.

| Longest live verdict with 3,500,000 writes, ms | Before | After |
| --- | --- | --- |
| `--kill leader` | 1,438 | 904, 910, 1,020 |
| `--pause leader` | 1,355 | 892, 834, 814 |
| `--pause follower` | 3,441 | 1,057, 1,054, 1,121 |
| `--kill follower` | 638 | 570 |

The first figure after the change is from a development build.

| 12,000,000 writes | Heal time without a fault, s | With `--slow leader`, s | Longest live verdict then, ms |
| --- | --- | --- | --- |
| Before | 44.9, 36.8, 33.1 | 47.2, 39.5, 36.9 | 428, 350, 349 |
| The first version of the handover | 34.4, 36.9, 36.3 | 41.8, 43.4, 40.7 | 618, 796, 837 |
| The final one | 39.0, 34.7 | 43.4, 39.3 | 339, 422 |

**The target of 10% is missed, at 11 and 13%, and these runs show no gain from the handover.** With two cores, the stopped leader's execution delay rose so far that the old rule replaced it too.
The new rule is for a leader with spare cores, which this machine could not provide. The old rule also replaced a leader without any fault in two of the three runs before, and in none of the five after.

The first version was worse than none. The likely cause is that a successor whose first pre-vote failed, and the members that had waited for it, tried again only after 300 to 450 ms. It now stands at once, and the others after 200 ms.
A released member also kept its last backlog upload, and now loses it. The two changes were measured together.

What stands in the way: the rate stays about a tenth lower long after the handover, since the slow member prepares nothing and the other four have no spare processor. `--slow follower`, which causes no election,
cost 5 and 17% with 5,000,000 writes, in one run before the change and one of the first version. `--slow` also takes more than half of the time, by the stall meter. Skipping lagging verifiers was not measured by itself, nor with cold records.
