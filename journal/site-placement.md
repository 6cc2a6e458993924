# Where the sites connect

## Problem

Sites left a member when it restarted, was not ready or was demoted, and never returned. On five machines one member served 55 to 65% of the live sites in most runs. With 999 stand-in sites on one machine,
three members were without sites after their warm-up. The other two had 500 each, and their feed loops were 44% busy at 40,000 writes/s, so they could not have carried 133,000.

A move closed the link first. The site then paid three round trips for the set-up and one or two more to resume, and a storm has 3 to 13 demotions. Those seconds had a live p99 of 600 to 900 ms.

## Options

| Option | Decision |
| --- | --- |
| A site returns to the member that its name selects | Not built. It cannot know whether that member is demoted, or is the leader in a storm |
| The feed follows the upload, and only uploads are counted | Not built. A restart and a demotion move the two links to different members, so their counts need not agree |
| Receive from both feeds until the new one has caught up | Not built. It would save one round trip, and `FeedSubscriber` would need the state of two subscriptions |
| **The leader counts both kinds, and offers moves. The site opens the new link first** | Chosen |

In the simulator, with 24 sites and a round trip of 50 ms, the longest verdict during the moves took 115 ms.
On five machines, a storm of 14,000,000 writes had a live p99 of 281 ms, and its worst second 523 ms. A build without this change had 565 and 970 ms on the same machines.
One run each, and that build had other changes too, with which it healed in 28 s in place of 34.

## What was wrong at first

One move took 387 ms. That site's uplink was not at its first node, and a new feed link of such a node waits for the claims of its earlier peers ([site-pacing.md](site-pacing.md#a-slow-uplink)).
A link that replaces an open one no longer does.

## The balancer's thresholds

A site first tries the member that its name selects, and then the next ones. So a restart or a demotion leaves a member without sites. The leader evens that out for the feeds and for the live uploads (`admission.SiteBalancer`).
While one member has over 4 more than another, and over a twentieth of all, it asks 2% of the sites each second to move. A member gets sites only after it has been ready and fast for 20 s, or 5 s in a storm. `commit_offered_moves` counts the requests.

A site opens its new link before it closes the old one, so a move delays its verdicts by about one round trip. It stays if its link is slow, or if it cannot reach the other member, unless its own member is demoted.
