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
