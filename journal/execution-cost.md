# Why a write's execution costs twice what it did in 0.1.0

## Cause

One thread ran 1,000 calls of `reserve_stock` again and again, with a reader that returns constants. The machine was shared, so the fastest round is the steadier figure.

| Engine | Procedure | Fastest round, ns a write | Median |
| --- | --- | --- | --- |
| 0.1.0 | 0.1.0 | 605 | 1,135 |
| Today | 0.1.0 | 827 | 1,457 |
| Today | Today | 1,359 | 2,353 |

So 70% of the increase is the procedure's. It has three more parameters, two more preconditions, an observation of the stock's count, and three more fields in the reservation. Each serves a promise that 0.1.0 did not make.
The rest is the engine's: the rows of split records, the versions' states and the write's context.

## What failed

The warehouse mix took 1,175 to 1,225 ns. These changes were added one after the other, with two runs each. All kept the results and the step counts.

| Change | Fastest round, ns a write |
| --- | --- |
| Testing for the two common statements before the interface call, whose stub had 6% of the samples | 1,178 and 1,255 |
| Comparing names and checking ASCII a word at a time | 1,206 and 1,254 |
| Short paths in `Encoding.getEnd` and `compareStrings` | 1,157 and 1,172 |
| Keeping the constants in the frame between equal procedures | 1,180 and 1,185 |

No gain exceeds the noise, so none was kept. The profile is flat. The likely reason is that the time goes to mispredicted branches of the tree, which only move to the next instruction.

## What is left

In a member's profile of `--workload reservations`, all of `WriteExecutor` has 16% of the samples, and 6 of those 16 are reads of the cache. A hinted write runs at one member of five.
So even a free interpreter would save a tenth of a member's time. Compiling programs to bytecode with `java.lang.classfile` is the one step that could halve it. It was [built later](member-cpu.md#procedures-as-bytecode), and saved far less.
