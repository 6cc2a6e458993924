# Clients: two libraries, one behaviour

## Problem

Scanners run the Java client or a browser. The hard part is the same in both (hedged failover, resending, replacing a refused write by a `noop`), and two
copies of it drift. The TypeScript client keeps the Java client's structure (`Exchange`, `WriteWindow`, `WriteSender`, `VerdictFollower`), and one suite drives
Java, Node.js and Chromium through a line protocol. Each scenario injects its fault once for all three, since node restarts take most of the time.
The suite passed on its first run, so it has found no bug yet.

## What a browser changes

These were decided by reasoning; the alternatives were not built.

| Constraint | Choice | Rejected |
| --- | --- | --- |
| `EventSource` cannot send `Authorization` | `fetch` with a small event parser | The token in the URL, where it reaches logs |
| Six connections per node; a queued request looks like a silent node | Three concurrent reads, and three connections for the session | The Java client's 32 |
| `fetch` does not tell a refused connection from a lost answer | Every failure counts as "possibly accepted", so a refusal that follows one waits for the verdict | Reporting a refusal for a write that may commit |
| `JSON.parse` rounds above 2^53, and Node.js 20 gives a reviver no source text | Native parsing unless the text has 16 digits in a row; then such integers are marked and revived as `bigint` | Always `bigint`, which makes every quantity awkward |
| `fetch` removes the path segments `.` and `..`, even percent-encoded | Those two keys are read by a scan | |
| Node.js has no `flock` | One file per owner's process id, created before looking for the others | One lock file, whose take-over after a crash is a race |

## Latency

The first measurement. Later figures and their command are in [interfaces.md](interfaces.md#clients).

Five commit nodes and one site of three on loopback, without TLS. The machine had 32 cores and other work (load average 55 to 70), so these are upper
bounds and small differences mean nothing. Each client times its own calls, one at a time. A write runs from submission to acknowledgement, and includes the sync of the
outbox and of two nodes. The clients alternate for three rounds after a warm-up round. Cells are the lowest and highest of the three rounds' medians, in ms.

| Operation (samples per round) | Java | Node.js 20 | Chromium |
| --- | --- | --- | --- |
| Write (300) | 5.7-7.1 | 5.9-8.5 | 14-28 |
| Write of 16 KB (100) | 7.3-10 | 7.0-9.0 | 17-39 |
| Batch of 100 (20) | 7.7-17 | 11-18 | 25-44 |
| Batch of 10,000 (slower of 2) | 356-756 | 431-624 | 1,400-1,631 |
| Read (500) | 0.6-1.1 | 0.5-0.6 | 6.5-11 |
| Read of 16 KB (200) | 0.9-1.4 | 0.6-0.9 | 6.9-14 |
| Scan of 10,000 records (5) | 42-52 | 47-67 | 127-197 |
| First write after the node is killed (1) | 17-42 | 29-34 | 55-124 |
| First write after the node is paused (1) | 216-263 | 219-233 | 262-283 |

All 18 failovers took under 500 ms. The pause costs the 200 ms failover timeout. Chromium ran with DevTools attached, whose share of its time was not separated.
Reads repeat one URL; a browser caches CORS preflights per URL, so the first read of another key costs one more round trip.

## The Java client's design

- **Failover by hedging.** A timeout short enough for 500 ms would abandon a node that is merely slow, and every node after it. The client keeps the first attempt open and
  asks the next node after 200 ms. Worst write plus read, three runs each, load average 35: 82, 59 and 40 ms with the node killed; 226, 219 and 210 ms with it paused.
  The fixed timeout, and cancelling the slower attempt, later proved to overload a slow site ([cold-start.md](cold-start.md)).
- **A refusal is not always final.** Hedging means that one node can accept what another refuses. The `noop` and the original then compete for the sequence, and a verdict
  does not say which won. Sending the `noop` again does: the answer is `sequence_reused` if it lost.
- **No acknowledgement records in the outbox.** After a restart the client resends everything, which is idempotent and saves a sync per write.
- Porting the client found two bugs by reading: a prediction that overtook its acknowledgement was dropped, and a malformed session token was blamed on the write.
- The suite on two cores found a deadlock that 32 cores hid. `HttpClient.sendAsync` completes on the common pool, which then has one thread, and a caller was on it.
  Attempts now use blocking sends on the client's own threads.

## The timing of a failover

- If a node refuses the connection or the token, or is not ready, the client asks the next at once.
- If a node is silent for 200 ms (`setFailoverTimeout`), the client asks the next too, and takes the first answer.
- That timeout grows to at most 2 s while acknowledgements are slow, so an overloaded site gets no extra requests. It is also at least twice the link's round trip.
- A batch holds about as many bytes as the link carries in a second. No timeout runs while bytes are being transferred.
- Every 5 s, the client checks whether an earlier node of the list is ready again.
