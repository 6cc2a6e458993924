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
