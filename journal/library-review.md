# Our code against the source of its libraries

Each row is an assumption that the code makes, and what the library's source or specification says. This is a reading of the paths that Oxbow
uses, not of the whole library. Only rows that name a test were also run.

## MicroRaft 0.9

Read in the artifact's sources jar: the append, vote and pre-vote handlers, the heartbeat and election tasks, `QueryState`, and the commit, query
and failure paths of `RaftNodeImpl`. [raft-library.md](raft-library.md) has the earlier adaptations.

| Assumption | Source | Result |
| --- | --- | --- |
| Granting a vote restarts the election timeout | It does not. `HeartbeatTask` starts a pre-vote whenever no leader is known, and our scaled clock runs it every 100 ms. A candidate's timeout is fixed, at 300 ms for us. | **Fixed.** A voter now waits one leader timeout, and a candidate's timeout doubles up to 2.4 s. |
| A follower that receives a batch knows that its leader is alive | Only a complete request counts, and the leader steps down without responses from a majority. | **Fixed.** Arriving bytes count as a heartbeat (`RebuildTest`). |
| Repeating an old acknowledgement is harmless | A lower match index and an earlier query round are ignored; only the response time is updated. | Holds. |
| A read index is confirmed after the request | A query joins the waiting batch, which gets a new round. A leader refuses queries until it has committed in its term. | Holds. |
| A follower that has trimmed its heap log accepts an earlier previous index | It answers with its commit index, and `LogSender` jumps there. | Holds. |
| `TERMINATED` means removed | A fatal failure also sets it, but only at start, which is checked, or while a removed leader ends. | Holds. |
| A failure in a handler stops the node | Every `Throwable` is logged and swallowed. | Disk failures are thrown again, and an append request without a reply breaks an invariant. Other failures are only logged. |

Elections after the leader's crash, in the simulator, ten seeds each, with a delay between the members. The two changes were measured together.

| One-way delay | Before: terms, time | After: terms, time |
| --- | --- | --- |
| 1 ms | 1-3, 1.0-1.2 s | 1, 1.0-1.1 s |
| 60 ms | 2-5, 1.7-2.8 s | 2-3, 1.7-2.8 s |
| 150 ms | 4-29, 3.7-12.7 s | 3-5, 3.7-6.9 s |
| 300 ms | No leader in 60 s and 154 or more terms | 3-6, 5.2-12.3 s |

## RocksDB 11.8.1

Read at the tag: `external_sst_file_ingestion_job.cc`, the ingestion and `SetOptions` in `db_impl.cc`, compaction scheduling and picking,
`checkpoint_impl.cc`, and the table reader's `VerifyChecksum`.

| Assumption | Source | Result |
| --- | --- | --- |
| An ingestion is durable when it returns | It syncs each linked file and the directory, and then logs one manifest edit for all files. | Holds. |
| Earlier batches are durable before an ingestion | Only a memtable that overlaps the files is flushed. | Holds, because `ingest` flushes first. |
| A checkpoint is a verified copy | It links table files without reading them. | **Fixed**, for transfers (`RebuildTest`) and backups (`BackupsTest`). |
| `verifyChecksum` covers a whole table file | It does not read filter partitions itself, and two flipped bits passed it that opening the store caught. | Both are done (`RocksCheckpointsTest`). |
| A damaged manifest fails to open | Badly formed tail records are discarded, which gives an older state. | **Fixed.** A checkpoint's applied index is compared with the announced one. |
| A crash leaves nothing of a checkpoint that we do not delete | It is staged in `NAME.tmp`, which only the next checkpoint of that name removes. Its hard links would pin replaced files. | **Fixed.** It is created in the scratch directory and renamed. No test covers the crash. |
| RocksDB looks for a compaction while the ingestion still reserves its range ([fleet.md](fleet.md)) | It releases the range first, and then schedules compactions through the same function that `enableAutoCompaction` ends in. | The suspected cause is wrong, and the real one is unknown. The extra call stays, since only a fleet run showed the symptom. It writes an `OPTIONS` file at each ingestion, and the Java binding drops its status. |

## Netty 4.2

Read on the main branch, which is slightly newer than our 4.2.20: `SslHandler.readIfNeeded` and `ByteToMessageDecoder.channelReadComplete`.

| Assumption | Source | Result |
| --- | --- | --- |
| `setAutoRead(false)` stops a link or a connection from reading | Both handlers read again by themselves, but only while they have passed nothing on. | Holds: the excess is one read, or one TLS record or HTTP head. |
| Netty bounds what is written | It never does; writability is advice. | Holds. Links count their own queued bytes, a connection starts no request while it is unwritable, and a verdict stream asks for the next page only after the last write completed. |

## File and directory sync

No library source was read for this. Each of our renames, creations and deletions in `Segment`, `SegmentLog`, `SmallFiles`, `StoreDirectories`,
`DamageMarker` and `Backups` was checked for the order content sync, rename, directory sync, and for stopping after a failed sync.

One gap was found. A crash after a damaged Raft log was renamed, and before the metadata said so, made the next start take the new empty log for
damaged too, and rename it over the one that had been set aside. The loss is now recorded first, and a name is not reused until the member has
caught up.

## CEL

Read against `langdef.md` of the specification: our arithmetic, logic, comprehension, container and function classes. No mismatch was found that the
docs do not state, and the property tests already compare the evaluator with cel-java.

| Rule | Result |
| --- | --- |
| `&&`, `\|\|`, `all` and `exists` ignore an error if another operand decides | Holds. Exceeding a limit is not such an error, and always ends the write. |
| `exists_one`, `map` and `filter` fail on any error | Holds. |
| Strings are ordered, and `size` counts, by code point | Holds, on UTF-8 bytes. |
| Integer overflow and division by zero are errors | Holds. |
| A repeated key in a map literal is an error | Holds. |
| Numbers of different types compare by value | Not so: a stored `1.0` does not equal `1`. [procedures.md](../docs/reference/procedure-language.md#expressions) says so. |
