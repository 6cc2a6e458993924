# The evaluator and the procedure language

## Problem

Every write runs at least twice (predicted at a site, decided by five commit members), and all runs
over the same state must agree byte for byte. The commit group needs 1,000,000 verdicts/s. Prototypes
had put cel-java's runtime at 225 ns for a check and 363 ns for an update, before any decoding. It
takes 0.8 s and 30 MB to load, and has no limit on memory.

## Decisions

| Decision | Reason | Rejected |
| --- | --- | --- |
| cel-java only parses and type-checks. The catalog stores the compiled program | Nodes never load cel-java to run a write (a test runs one without it on the class path), and upgrading it cannot change a verdict | Storing the source and compiling on each node |
| All values live in one reused buffer, in canonical form; a value is an offset | No objects or strings per operator. Equality is a byte comparison, a record needs no decoding, and the buffer's length is the memory meter | Decoding records to maps |
| A program is itself a canonical value | One decoder to validate and fuzz | A separate bytecode format |
| `read` sees the write's own puts, and an update may reject | An order with a repeated SKU is a plain loop | A pure check, which needs a quadratic grouping |
| `retry_with` compiles the main check and update again with other arguments | A fallback cannot drift from the rule that it repeats | Writing each rule twice |
| The executor checks types, preconditions and rights again | A faulty site cannot commit a negative quantity. It costs about a quarter of the time | Trusting the accepting node |
| Arguments are stored as sent, and normalized when bound | The content hash is computed from the write, which saves 8 incompressible bytes, and does not depend on the procedure version | Positional, normalized arguments |
| One record per dock and UTC day; bookings last at least a minute | Overlapping intervals always share a record, and the record is bounded without rejecting a free slot | A record per fixed slot (forces a grid); a cap on bookings per day |

The rejected options were argued, not built.

## Speed: the goal of 200-300 ns per write was missed

`ExecutorBenchmark` (freight tests) decodes and executes 200,000 writes of the standard mix from
blocks. Reads return recorded values, so storage is excluded. It ran on a shared 32-core AMD EPYC
virtual machine at load averages of 8 to 70, with Java 25 and ParallelGC. "Best" adds up each block's
fastest of 31 rounds; "median" is the thread's CPU time in the median round. The variants of a run ran
at the same time. Figures are ns per write.

| Variant | Best | Median |
| --- | --- | --- |
| As committed | 918, 1257, 876, 842, 869, 926 | 1521, 1682, 1591, 1573, 1451, 1555 |
| Word-at-a-time copy, compare and scan (runs 1-3) | 904, 816, 786 | 1506, 1414, 1371 |
| One-byte-length fast path in `Encoding` | 820, 958, 794, 900, 908, 827 | 1447, 1578, 1521, 1485, 1456, 1507 |
| Both (runs 4-6) | 913, 791, 846 | 1419, 1371, 1527 |
| As committed, C1 only | 1792, 1692 | 3242, 3302 |
| Both, C1 only | 1700, 1630 | 3205, 3371 |

A write allocates 368 bytes. It encodes to 136 bytes, and to 22 with zstd level 1 in blocks of 1,000
(30 sessions, short sequential ids; random ids add their entropy).

The guess was that the JDK's set-up for short copies and comparisons dominated. It does not: both
changes together gain about 5%, which is within the noise, so neither was kept. Turning off AVX-512 or
the inlining of masked copies made no clear difference either (one run each). The profile is flat, with
no method above 9%: the procedure's body takes 50%, binding arguments 17%, validating their encoding
11%, looking up the procedure up to 9%, and `Write.wrap` 8%. The prototype's 9-12 ns for a tree
interpreter was for a single check or update. Framing, argument checks, keys and records are the cost.

So one core executes 0.6 to 1.2 million writes/s, and the commit group depends on executing blocks in
parallel. Not tried, in order of expected gain: generating a JVM class per procedure with the class-file
API, validating the encoding in the same pass as binding, and keeping bound arguments between the
executions of one write.

## Verification, and what it found

- 30,000 random expressions give the same value, or an error in the same cases, as cel-java's runtime.
  The suite runs 1,500.
- One minute of Jazzer each found nothing: 2.4 million values, 253,000 writes, 603,000 programs.
- A test with 8,000 `!` operators overflowed the compiler's stack, because cel-java's parse depth does
  not count unary chains. Expressions now have a node limit.
- Reading the linker showed that each node held its full error path, so a 40 kB key above 20,000
  nodes would have needed 800 MB on every member. Paths are now built only for an error.
