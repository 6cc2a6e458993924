# JVM options of the nodes

## Problem

A site node should stay near 150 MB, and 900 of them should start on one machine. The same node must hold a tail of 12,000,000 writes.

## Measurements

One idle site node restarted on its data, three alternating runs, 32 cores at load average 43. CPU and memory were read 1.5 s after readiness.
`MALLOC_ARENA_MAX=2` was set in all runs.

| Options | Ready after | CPU | Resident | Anonymous |
| --- | --- | --- | --- | --- |
| JVM defaults | 3.19, 2.76, 2.99 s | 3.9-4.0 s | 170-178 MB | 132-140 MB |
| `JvmOptions.SITE`: SerialGC, 32 MB initial heap, compact headers, two compiler threads | 3.10, 2.24, 2.27 s | 3.0-3.3 s | 125 MB | 88-89 MB |
| The same with an AOT cache (40 MB) | 1.63, 0.78, 1.21 s | 1.8-2.2 s | 126 MB | 84 MB |

The options of the second row were measured only together. The compiler limits came later ([site-capacity.md](site-capacity.md)).

## Decisions

- The AOT cache saves about 1.1 s of CPU per node, and costs a training run and an assembly step. At first only a local cluster of 30 sites or more created one.
  That `oxbow machine` needs none was a wrong guess; [cold-start.md](cold-start.md) has the cache that replaced it.
- The first training run never finished. It ran one node alone, and a node with an empty disk is not ready before it has heard from its peers.
- C1 alone would save the optimizing compiler's memory, but doubles the cost of replay (evaluator.md). Only the system tests use it.
- The commit heap was 4 GB at first. G1 with a 20 ms pause goal grew into all of it during an import (3.6 GB resident), so five nodes would not fit 24 GB. With 2 GB, a node held 1.5 GB
  during the same kind of import. Other collectors were not compared.

## Resident memory with TLS

**The target of 150 MB is missed.** The accepting node of one site at 400 writes/s, after 20 s (`bench steady --sites 1 --rate 400 --secure --parts peak`), one run each:

| Options | Peak MB | Private MB |
| --- | --- | --- |
| Without the AOT cache | 174 | 134 |
| With it (chosen) | 173 | 104 |
| With Netty's pooled allocator and 256 KB chunks | 166 | 97 |
| With a lower node limit for C2, and trimming every second | 171 | 101 |

The parts, in MiB: the cache 50, native allocations and stacks 40, the heap 27, the JVM's library 17, RocksDB's library 11, compiled code 9. Neither of the last two options comes near the target, and their
cost under batches was not measured, so they were not kept.

## A member's generations

Storms on five 8-core machines, with a cache of 2 GiB. One run each.

| Heap; young generation | Young pauses | Full collections |
| --- | --- | --- |
| 5 GiB; 1.3 to 1.9 GiB, as G1 chose | 13 ms, about each second | One or more at every member, of 90 to 170 ms. The cache's next segment found no free region |
| 8 GiB; fixed at 3.5 GiB | 30 to 45 ms, every 2 s | One, at one member |
| 7 GiB; fixed at 1.2 GiB (chosen) | 13 to 21 ms, about every 0.7 s | None in a storm of 48,000,000 writes |
| The same, with `-XX:MaxTenuringThreshold=0` | 13 to 20 ms | |

I had expected a larger young generation to make pauses rarer and no longer. But most survivors live for seconds, such as the Raft log's cache and the write log's open batch, so a pause grows with the interval.
The feed's recent chunks and the entries of used supplied values were among them, and are now dropped early.
