# Keeping the members busy in a storm

## Problem

On five 8-core machines the warehouse storm healed in 166 to 202 s while the members idled for 30% of it or more. No metric said what they waited for.

## What the first metrics showed

- **Threads on a live write's path waited for a CPU longer than they ran**, although the machines were a third idle: the leader's main loop ran for 0.14 s of each second and waited for 0.27, and its Raft loop 0.08 and 0.18.
  A nice value sets a thread's share, but does not let another preempt it. The budget took that wait for a queue of backlog, and shrank.
- **The slowest machine changed by the minute.** Hosts took up to 60% of one machine at a time. When that was the leader's, the rate halved for 20 s, since the budget was released only by the leader's own execution.
- **The balancer moved 5 to 9 uploads a second**, because it followed the execution delay, which fluctuates fourfold with each flush. Each move discards a window of blocks.
- **A member that fell behind did more serial work.** Its live commands were speculated without their sites' previous blocks, so 46% of its commands took a final pass, against 14 to 19% at the three fastest.
- **The blocks without a hint at any member were not backlog.** In two runs, about 230 came from the creation of the records before the outage, and 0 to 35 from the drain. Large live blocks get none while backlog arrives, and a stall makes live blocks large.
  A pause of 2 s also released all of a member's waiting backlog without hints. Stalls now count in checks, and release one block a link at a time.
