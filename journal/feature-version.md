# Upgrading a fleet while old sites run

**Problem.** Up to 0.6.0, nodes of different releases refused each other. A site got no verdicts from the members' restart until its own turn.

## The handshake

Release 0.6.0 refuses any first byte but 6, in the hello and in its reply, and ignores trailing bytes in both.

| Option | Result |
| --- | --- |
| Send 7, and connect again with 6 after a refusal | Two handshakes for each link to an old node, a warning in its log, and state about each peer's release. Not built |
| Send the lowest version first and the highest in a trailing byte (chosen) | One round trip in all four pairings. The reply has the negotiated version |

The reply also got a trailing kind of refusal. Before, a node recognized its revocation by the end of the message, which can repeat a name from the hello. Only a reply of 0.6.0 is still read that way.

Once the catalog is finalized, a node refuses protocol 6. It also closes such a link at its next message, since the periodic check of links would let newer formats pass for 2 s.
Members always refuse it from each other, because 0.6.0 would execute newer commands differently.

## A new fleet starts finalized

| Option | Why not |
| --- | --- |
| `create-group` stores the record | A member with an empty disk gets its state from the log, and would lack it |
| A catalog without sites counts as finalized | The log of a 0.6.0 group starts with such a catalog, and must replay as it did |
| The tools finalize before the first topology | Procedures may be registered first, and scripts call `put_site` themselves |

So the leader of a group at CSN 0 submits `finalize_upgrade` as its first write, and no member is ready before CSN 1. That shifted every simulation slightly.
`HintTest.lateHintsChangeNoRecord` had relied on its seed for a late hint, and now delays some itself.

## Who has been upgraded

Nodes report the feature version that they support, not only their release's name, which does not change between builds. An old node that carries the uplink drops that field of its peers, but blocks `finalize` anyway.
The command checks the reports, and the procedure does not: reports are not replicated state, so members could not agree on them. Finalizing too early stops an old site's verdicts, and loses nothing.

## Compatible procedure versions

An independent tester (a model) upgraded a fleet with one site cut. The upgrade's own `procedure register --freight` then listed 2,043 correct moves as `version_closed`.

| Option | Result |
| --- | --- |
| Keep the old versions open | A client could pin one for good, and bypass the new checks |
| Run each late write with both versions, and list a difference | The versions observe different variables, so the new one cannot run the old one's write. Not built |
| Call a version compatible if it accepts the same arguments | A version that adds a check has the same arguments, and its late writes are just those that an admin wants to see |
| The admin says so, with `compatible` (chosen) | The old version closes, and the seal ends it as before. Only the listing is dropped |

The freight package always passes it, since the record rules check the calls of superseded versions and list what they find.

## Members one at a time

A release cannot be changed once it is published, so 0.7.0 must already behave well as the *old* member of a mixed group.

| Way to get two builds | Decision |
| --- | --- |
| A property that lowers the feature version of one build | Not built. The old side would be a mode that no user runs, and 0.7.0 itself would stay untested in that role |
| **A script that raises the checkout's four version constants, and builds it** | Chosen. The old side is the real release, and it refuses each of the successor's formats |

Reading the code for that build found these obstacles:

| Obstacle | Change |
| --- | --- |
| Features tested for `CURRENT`. The next release would have turned them off until its finalization, and two members would have executed one command differently | Each tests for `RELEASE_0_7`, in the catalog and on links |
| Members refused any protocol below `CURRENT`, and a hello was refused for its lowest version, even if the ranges overlapped | Members need protocol 7. The negotiated version is checked |
| An old member would have rejected a `finalize_upgrade` that the others committed | Only the accepting member checks the limit. An old one stops when it reads the new catalog |
| Commands, and the writes that a revert or an execution creates, always had the newest format | The leader chooses a command's format by the catalog. Those writes have a fixed one |
| `finalize` did not ask the members or the witnesses | It does |

The successor changes no effects, so the run does not show that a future `CommandFeature` is gated correctly.

`oxbow bench upgrade` ran with three sites on 8 cores, which the nodes and the load shared. Each node was killed, not stopped. One site was cut throughout, and one took 480,000 writes before its upgrade, which is an hour of an average site's peak.

| From | To | Writes | Longest gap between a site's verdicts | Slowest verdict | Violations |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 0.7.0 | 550,172 | 1.1 s, after the members' restart of 10.9 s | 1.2 s, after it | 0 |
| 0.7.0 | Its successor | 588,804 | 1.4 s | 1.4 s | 0 |
| The same, again | | 590,872 | 1.4 s | 2.0 s | 0 |

The first script upgraded the excluded site after its link had returned, and 502 and 653 acknowledgements covered one disk. Its first upgraded node learns of the finalization, and then refuses its old peers, which could not read its writes.
The guide now says to upgrade such a site while it is cut, and the script does. A rerun of the upgrade from 0.6.0 also found that [a group could finalize itself](bug-old-group-finalizes-itself.md).

## Moves of sites in a mixed fleet

With ten sites, `bench upgrade` from 0.6.0 had a longest gap of 1.2 s and no violation, but the leader offered no move. So another fleet had three upgraded sites, two mixed ones and five of 0.6.0, and four members were restarted in turn.
All ten uploads then ended at the fifth member. The three upgraded sites moved away within 30 s, and the others stayed, since they get no offer. No verdict took over 1.9 s.
The leader goes on counting offers for them in `commit_offered_moves`.

## Mixed versions in the simulator

Only directed tests have them (`OldPeerTest`, `SlowUplinkTest`). A trial had about half of the site nodes speak protocol 6 in every fifth seed, until each was upgraded.
Seven of eight seeds passed. The eighth failed `ConsistentView`: three reservations that depend only on their session were decided against their predictions.
The cause was [a bug that is unrelated to the protocols](bug-deferred-follower-hides-successors.md). With its fix, that seed and two others were run again, and passed.

The trial is not in the simulator, because `SimulationTest` has not run with it. It adds a `Participant` that sets a node's protocol, resets its links, and upgrades it within 30 s or when the faults end.
A `SimulatedLink` must then keep the protocol of its opening. The simulated fleet is finalized throughout, where real nodes refuse protocol 6, so the trial does not test the finalization.
