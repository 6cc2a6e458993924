# The whole fleet with warehouse data

## Questions

One machine holds about 17 sites, and its five members share their cores and one disk. So only many machines can answer these:

1. Do the load drivers keep their schedule with the warehouse workload? A tenth of the fleet, with one driver, answers that.
2. How long do 120 of 300 real sites take to heal on the full-size store, with TLS and witnesses, and what do their scanners notice?
3. The same, when they return over a minute, the leader is killed, and some are behind the truncated log.
4. What does each change of the commit group gain on five machines, with stand-in sites? [where-the-time-goes.md](where-the-time-goes.md) has those answers.
