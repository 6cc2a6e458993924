# The cost of each interface

## Problem

The storm benchmark exercises one path. `InterfaceBenchmark` and `ClientBenchmark` time the others at two sizes, 100 times apart, to find fixed costs and costs that grow faster than
their input. All times are from a quiet 32-core virtual machine. [docs/reference/interface-timings.md](../docs/reference/interface-timings.md) has the current ones.

No request grew faster than its input. The gaps were the start of a command, the Java client's verdicts after a long outage, import and export.

## A command's start

`oxbow write` took 1.58-1.81 s, and takes 0.70-0.82 s (three alternating runs of five). Three changes were measured only together:

- Only the named subcommand's parser is built. Building all of them was 29% of the samples, even with cached classes.
- The HTTP client is closed before the exit, which otherwise waits for a thread in native code.
- The launcher creates a static class-data archive from a training run against a stub, since an installation has no cluster to train on.

An AOT cache skips picocli's classes, whose class-file version is too old. It used 1.24-1.45 s of CPU against 1.93-2.03 s without one, on an overloaded machine, and took 8.6 s of CPU to create.
Higher compile thresholds showed no clear gain. What remains is flat: C1, picocli's reflection, Jackson's introspection, and the TLS context that `HttpClient` builds even for plain HTTP.

## Verdicts in the Java client

The verdicts of 100,000 pending writes took 6.1 s in Java and 2.1 s on Node.js. Each verdict woke the callback thread, which synced the outbox under the lock that the next verdict needed.
Applying up to 1,000 waiting events before one wake-up gave 1.7 s, beside 1.8 s on Node.js (one run each).

## Import and export

3,000,000 rows, commit nodes only, alternating runs, with the JVM's start. The later build also has other changes of the commit group, which were not separated.

| Version | Import of CSV | Export to JSON Lines |
| --- | --- | --- |
| One thread checks the file; export flushes its spool file after each record | 17.1, 15.5, 12.6 s | 23.7, 25.8, 25.2 s |
| Lexing, conversion and chunking on three threads; export fetches ahead and does not flush | 9.3, 11.3, 11.6 s | 16.2, 18.4, 18.4 s |
| The same with 15 sessions in place of 5 | 8.2, 10.5, 9.3 s | |

15 sessions were not adopted. The session count is part of an import's id, so after an upgrade a finished import would be loaded again, over newer records.

An import of exported JSON Lines, after the CSV import in the same cluster, took 23.7 s before and 25.3 s after. It misses 200,000 records/s, and was not profiled.
Export is probably bound by its serial page requests and its second pass over the spool file.

## A 413 that discarded a write

Nodes answer oversized headers with the same 413 as an oversized body. Both clients halved the batch down to one write, reported that write as refused, and replaced it by a `noop`.
The refusal now has the field `headers`, and the clients keep the write.

## Variants of import files

Of 57 variants of the CSV sample and 22 of a JSON Lines sample, none was misread. `1.20E+02` as an integer stays refused, since a spreadsheet rounds what it writes in that form.

## Earlier timings, on a quiet machine

The timings command had stopped working: it read the change feed of an unknown partition, which is now refused, and its two benchmarks ran at the same time. The rerun after the repair had only a loaded
machine, and its commands took about twice as long as those below. Most of that is the load. Run alternately at a load average of 60, `oxbow write` took 1.17, 1.15, 1.04 and 1.15 s with 0.1.0, and
1.55, 1.48, 1.48 and 1.25 s with the current build, so about a quarter is a real slowdown. The command loads 888 classes that are not in its class-data archive, at least a third of them for TLS,
although the request is plain HTTP. The other differences were not investigated. These figures are of release 0.1.0.

Five commit nodes, one site of three and the caller share a 32-core AMD EPYC virtual machine, on loopback and without TLS. Calls run one at a time. A figure is the median
of an operation's calls, and a range spans separate runs or rounds.

### Commands

Times include the start of the JVM.

| Command | Time |
| --- | --- |
| `write`, `write --wait`, `get`, `verdict`, `scan` of one record | 0.7-0.8 s |
| `cluster status`, `fault heal` | 0.7-0.8 s |
| `export`, `import` of one record | 0.9 s, 1.1 s |
| `scan` of 10,000 records | 1.0-1.1 s |
| `cluster stop` | 1.1 s |
| `cluster start --sites 1` | 6.8-9.0 s |
| The same with 6,500,000 stored records | 5.9 s |

Records have a key and three fields, and are imported in no key order.

| Command | 30,000 records | 3,000,000 records | Records/s |
| --- | --- | --- | --- |
| `import` of CSV, commit nodes only, three runs | | 9.3-11.6 s | 258,000-322,000 |
| `import` of CSV into a partition that the site holds | 1.7 s | 10.3 s, and 2.4 s more until the site is current | 290,000 |
| `import` of JSON Lines, in key order, as the group's second import | 1.6 s | 25.3 s | 119,000 |
| `export` to JSON Lines, four runs | 1.6 s | 16.2-18.5 s | 162,000-185,000 |
| `export` to CSV | 1.7 s | 21.4 s | 140,000 |
| `admin backup`; the large store holds two such partitions | 1.2 s | 2.3 s | |

### HTTP

Requests go to a site node.

| Request | 30,000 records | 3,000,000 records |
| --- | --- | --- |
| Read of a random key | 0.8-1.1 ms | 0.8-1.3 ms |
| The same with `view=latest` | 3.6-3.8 ms | 3.0-4.9 ms |
| Scan of 10 | 0.8-0.9 ms | 0.9-1.6 ms |
| Scan of 10,000 | 24-30 ms | 31-32 ms |
| Change feed of all records, from a commit node through the Java client | 0.26-0.33 s | 8.1-10.1 s |
| Change feed of an idle partition over the same CSNs | 5 ms | 3-6 ms |

The site is cut off, and one session builds a tail. The last four rows follow the healing. These are from one run.

| Request | Tail of 4,000 | Tail of 400,000 |
| --- | --- | --- |
| Write | 2.1 ms | 2.0 ms |
| Batch of 1,000 writes | 40 ms | 24 ms |
| Tentative read | 0.6 ms | 0.8 ms |
| Tentative scan of 10 | 0.6 ms | 0.9 ms |
| Look-up of a prediction | 0.6 ms | 0.8 ms |
| Session state, with 1,000 pending writes | 2.8 ms | 3.4 ms |
| Restart of all three nodes, until ready | 2.0 s | 4.7 s |
| Healing, on an unlimited link | 0.4 s | 1.7 s |
| Look-up of a verdict | 1.5 ms | 1.4 ms |
| Page of 1,000 verdicts | 3.9 ms | 4.7 ms |
| Stream of all verdicts | 47 ms | 595 ms |
| Write with `wait_ms`, until its verdict | 11 ms | 9 ms |
