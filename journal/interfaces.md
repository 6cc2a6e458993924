# The cost of each interface

## Problem

The storm benchmark exercises one path. `InterfaceBenchmark` and `ClientBenchmark` time the others at two sizes, 100 times apart, to find fixed costs and costs that grow faster than
their input. All times are from a quiet 32-core virtual machine. [The last section](#timings-on-a-busy-machine) has later ones.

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

## Timings on a busy machine

These tables show what single requests and commands cost, on small and on large data. [performance.md](../docs/reference/performance.md) has the fleet's figures under load. This command measures them:

```sh
./oxbow test -Dquick -Ptimings    # about 12 minutes; -Doxbow.records=N and -Doxbow.tail=N set the large sizes
```

Five commit nodes, one site of three and the caller share a 32-core AMD EPYC virtual machine, on loopback and without TLS. Calls run one at a time, and a figure is the median of an operation's calls.
The figures are of one run, during which **other work kept the machine's load average between about 25 and 70**. Use them to compare operations and sizes; expect an idle machine to be faster.

### Commands on a busy machine

Times include the start of the JVM.

| Command | Time |
| --- | --- |
| `write` | 1.8 s |
| `write --wait` | 1.8 s |
| `get` | 1.6 s |
| `verdict` | 1.6 s |
| `cluster status` | 1.4 s |
| `export` of one record | 3.3 s |
| `import` of one record | 3.0 s |
| `cluster start --sites 1`, the first time | 20.9 s |
| `cluster start`, with 6,500,000 stored records | 6.1 s |
| `cluster stop` | 1.3 s |

In single runs apart from that command, `procedure test` took 1.0 s for the example, 3.5 s for 20,000 calls on 20,000 records, and 5.0 s on 100,000 records.

Records have a key and three fields.

| Command | 30,000 records | 3,000,000 records |
| --- | --- | --- |
| `import` of CSV, in no key order, into a partition that the site holds | 7.2 s | 23.9 s |
| `import` of JSON Lines, in key order | 5.2 s | 30.9 s |
| `export` to JSON Lines | 4.1 s | 23.1 s |
| `export` to CSV | 4.3 s | 28.0 s |
| `scan` of 10,000 | 1.5 s | 1.5 s |
| `admin backup`; the store holds two such partitions | 1.6 s | 2.5 s |

### HTTP on a busy machine

Requests go to a site node.

| Request | 30,000 records | 3,000,000 records |
| --- | --- | --- |
| Read of a random key | 0.9 ms | 1.0 ms |
| The same with `view=latest` | 5.2 ms | 5.5 ms |
| Scan of 10 | 0.9 ms | 1.1 ms |
| Scan of 10,000 | 34 ms | 35 ms |
| Change feed of all records, from a commit node through the Java client | 295 ms | 10.7 s |
| Change feed of an idle partition over the same CSNs | 8.5 ms | 7.3 ms |

The site is cut off, and one session builds a tail. The last four rows follow the healing.

| Request | Tail of 4,000 | Tail of 400,000 |
| --- | --- | --- |
| Write | 2.6 ms | 2.8 ms |
| Batch of 1,000 writes | 35 ms | 25 ms |
| Tentative read | 0.7 ms | 0.9 ms |
| Tentative scan of 10 | 0.9 ms | 1.0 ms |
| Look-up of a prediction | 0.9 ms | 0.9 ms |
| Session state, with 1,000 pending writes | 5.1 ms | 4.7 ms |
| Restart of all three nodes, until ready | 2.3 s | 2.8 s |
| Healing, on an unlimited link | 418 ms | 2.1 s |
| Look-up of a verdict | 2.5 ms | 2.2 ms |
| Page of 1,000 verdicts | 5.8 ms | 5.1 ms |
| Stream of all verdicts | 46 ms | 636 ms |
| Write with `wait_ms`, until its verdict | 16 ms | 15 ms |

### Clients

A write runs from submission to acknowledgement, and includes the sync of the outbox and of two nodes. Where the command repeats an operation in three or four rounds, the figure is that of the second-slowest round.

| Operation | Java | TypeScript on Node.js 20 | TypeScript in Chromium |
| --- | --- | --- | --- |
| Write | 6.4 ms | 6.9 ms | 23 ms |
| Write of 16 KB | 9.1 ms | 7.5 ms | 20 ms |
| Write, until its verdict arrives on the stream | 13 ms | 13 ms | 35 ms |
| Batch of 100 | 14 ms | 16 ms | 38 ms |
| Batch of 10,000 | 485 ms | 544 ms | 1.4 s |
| Read | 0.7 ms | 0.7 ms | 4.7 ms |
| Look-up of a verdict | 0.9 ms | 0.8 ms | 5.5 ms |
| Scan of 10,000 records | 52 ms | 65 ms | 100 ms |
| First write after the node is killed | 21 ms | 22 ms | 41 ms |
| First write after the node is paused | 232 ms | 238 ms | 241 ms |
| Batch of 1,000, with 1% refused | 431 ms | 258 ms | 1.1 s |
| Batch of 20,000, with 1% refused | 4.8 s | 5.8 s | 12.3 s |
| Write in an outage, with an outbox of 1,000 | 5.7 ms | 7.6 ms | 13 ms |
| Write in an outage, with an outbox of 100,000 | 7.3 ms | 4.2 ms | 12 ms |
| Opening the session, with an outbox of 1,000 | 27 ms | 75 ms | 28 ms |
| Opening the session, with an outbox of 100,000 | 885 ms | 1.2 s | 1.5 s |
| First write after opening, with an outbox of 1,000 | 41 ms | 99 ms | 47 ms |
| First write after opening, with an outbox of 100,000 | 1.2 s | 1.9 s | 2.5 s |
| All verdicts after healing, with an outbox of 1,000 | 34 ms | 62 ms | 42 ms |
| All verdicts after healing, with an outbox of 100,000 | 2.0 s | 1.6 s | 2.0 s |

A refused write is costly, since the client sends the rest of its batch again.

### Handover, owners and expiry

These are from one run of a Python client against `cluster start --sites 2 --owners`, not from the command above, while other work kept all 32 cores busy. A figure is the median of 200 to 1,000 calls.

| Call | Small | Large |
| --- | --- | --- |
| `ship_pallet` at a site: a pallet of two fields, and one of 100 kB | 3.0 ms | 5.7 ms |
| `receive_pallet` of that shipment | 2.9 ms | 6.2 ms |
| A reservation with `expires_at` and site scope: one line, and an order of 100 | 2.2 ms | 4.5 ms |
| `override_owner` at a commit node, until its verdict: a receipt, and an order of 100 lines | 5.3 ms | 7.7 ms |
| From `expires_at` until the stock is back, once each: one reservation, and 100,000 with the same time | 1.7 s | 13.4 s |

### Searches and exceptions

`tools/bench/scripts/warehouse_timings.py` times these calls over HTTP at a site node. The figures are of one run at a load average near 60, and the small size runs first, before the JIT compiler has finished.
[Look-ups among a million records](indexes.md#timings-on-a-local-cluster), [watches and dry runs](watches.md#timings-on-a-local-cluster) have their own figures.

| Call | 1,000 pallets | 100,000 pallets |
| --- | --- | --- |
| Look-up of 10 pallets | 5.6 ms | 5.1 ms |
| `reserve_oldest_pallet` | 12 ms | 7.1 ms |
| The same while half of the pallets are provisional | 9.2 ms | 8.5 ms |
| `book_next_slot` among 10 docks, and among 500 | 12 ms | 27 ms |
| `set_attributes` of 1 kB, and of 100 kB | 12 ms | 13 ms |
| `redirect_shipment` | 11 ms | 6.0 ms |

| Call | 1,000 exceptions | 100,000 exceptions |
| --- | --- | --- |
| First page of 1,000, with the search for their winners | 307 ms | 267 ms |
| That page again | 112 ms | 87 ms |
| Page of 50 groups | 26 ms | 1.1 s |
| The same for the fleet, at a commit node | 124 ms | 2.0 s |
| Resolving one | 8.4 ms | 3.3 ms |
| Retrying one | 8.7 ms | 5.6 ms |
| Resolving all, until the verdicts | 146 ms | 3.2 s |
| Reopening all | 94 ms | 2.4 s |

### Beside a client that holds resources

`./oxbow test -Dquick -Dtest=HttpBudgetBenchmark -Dsurefire.failIfNoSpecifiedTests=false` lets one client hold a node's [resources](../docs/operators/configuration.md#http-limits), and times another principal's request
on a new connection. These figures are of one run, at a load average of 56.

| One client holds | The other's request | Time |
| --- | --- | --- |
| 8 unfinished bodies of 4 MiB, without a token | Batch of 1,000 | 0.33 s |
| 10,000 idle connections | `/health/ready` | 0.06 s |
| 1,300 unread scan pages of 4 MB, at a site node | The same page | 0.49 s |
| 1,300 unread change pages, at a commit node | The same page | 0.72 s |
