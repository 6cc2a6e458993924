# A site's share of the heal time

**Problem.** With few cut sites the commit group finishes first, and the site sets the heal time. The first storms took 10 to 15 s for one site of
400,000 writes. Its upload is 8.4 MB, or 3.4 s at 20 Mbit/s, which is the roofline. A profile showed the main loop in rebases, at 8 to 14 µs for
each committed write, and idle half of the time.

| Change | Effect by itself | Method |
| --- | --- | --- |
| Pace only slices that run writes again, and cut a slice from 1 ms to 0.2 ms | 10.5 and 15.0 s before, 5.1 s after | One cut site of three. Single runs at load averages of 60, 69 and 43, so only the direction is certain |
| Report syncs, and apply frames, at once only for nodes that have clients; acknowledge the feed by size or tick | About 20 messages per live write become 11 | Counted from the protocol, not measured |
| The client compiler only | Not adopted, see below | |

The wrong guess was that all rebase work needs pacing. Only replay can be quadratic. Removing a committed write happens once, so pacing it just
delays the verdicts.

**Client compiler only** (`-XX:TieredStopAtLevel=1` on commit 1ad5c62), three alternating runs on an idle 32-core machine, `bench storm --sites 6 --cut-sites 3`
and `bench steady --sites 1 --parts capacity`:

| | Both compilers | Client compiler |
| --- | --- | --- |
| Heal, s | 10.4, 8.2, 7.7 | 11.4, 10.7, 11.8 |
| Acknowledgement p99, ms | 45, 24, 21 | 13, 12, 15 |
| Connected node, MB | 178-182 | 125-129 |
| Single writes/s | 9,900-11,200 | 5,600-6,100 |
| Batched writes/s | 44,000-50,000 | 27,500-28,000 |

It saves memory and 22 s of compilation per node, and loses 30% of the heal speed and 40% of the capacity. Limiting the server compiler's inlining
got most of the saving without the loss ([site-capacity.md](site-capacity.md)).

**Not built.** When a rebase commits most of the tail, building a new view from the rest is cheaper than removing writes one by one. It needs two
views that both take appends, and twice the memory.
