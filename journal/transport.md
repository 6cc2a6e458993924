# Transport, HTTP and TLS

The problem: 900 site processes at 150 MB each, where one node should take 20,000 single or 200,000 batched writes a second. That leaves
50 µs for a single write and 5 µs for a batched one on the one thread that owns the replica, HTTP included.

All figures are from wrk against a real local cluster, on a 32-core virtual machine that other work kept at a load average of 10 to 100.
CPU is the main loop's own, from `/proc`. Rates are lower bounds; compare CPU within a round.

## Decisions

| Decision | Why |
| --- | --- |
| Plain Netty, no Vert.x | The API needs an HTTP codec, TLS and a CONNECT client, all of which are Netty's. Seventeen routes need no router. Vert.x was not built for comparison. |
| The main loop is the socket thread | A request is read, executed and answered without a hop. Commit nodes put links on two more threads, and stop reading a link when its listener's loop is 8 MiB behind. |
| Signature checks, expression compilation, name resolution and Micrometer run on workers | Each can take from a millisecond to seconds. A name server behind a cut uplink would otherwise freeze a site exactly when it must stay writable. |
| Verified tokens are cached; expiry and revocation are checked on every use | A revocation takes effect with the next request, and no signature is checked twice. |
| Micrometer loads at the first scrape | Counters are plain adders until then, so a node that is never scraped does not pay for the library. |
| Listeners are bound after recovery | A refused connection sends a client to another node at once. An accepted one would wait for its timeout. |
| A refused oversized body is read and dropped | Closing with unread input resets the connection, and the client never sees the 413. |
| An unreadable session token gets no token back | An empty one would silently replace the client's guarantees. |
| The topology and certificates are polled files | One mechanism serves new sites, replacement members, renewal and key rotation. |

## Where the main loop's time goes

One site node, plaintext, `receive_stock` over 5,000 keys, connected and committing. The first run of each includes compilation.

| Load | Rate in each run | User + kernel µs per operation |
| --- | --- | --- |
| Record reads, 64 connections | 25,900; 38,400; 36,700 | 12.1 + 15.0; 8.2 + 13.2; 7.9 + 13.5 |
| Single writes, 64 sessions | 8,700; 8,800; 10,500 | 66 + 40; 43 + 38; 39 + 42 |
| Batches of 1,000, 4 sessions | 53,000; 48,500; 40,600 | 15.5 + 0.8; 16.1 + 1.3; 16.7 + 1.5 |

Both write targets were missed in these runs. In a profile of the batches (436 samples), 67% was scheduled work, mostly the rebase, 21% the
accept path, and 7% JSON parsing: about 1.1 µs a write. A whole request costs the HTTP layer about 6 to 8 µs of user time, and the kernel twice that.
The write runs used one wrk thread for each session, which inflates kernel time: reads cost 24 µs in the kernel that way, and 13 µs with two threads.

## TLS provider

Three alternating rounds, each on a fresh cluster after 4 s of warm-up. User µs per request; kernel time was 11 to 26 µs throughout.

| | 150-byte response | 28 kB response | Resident MB at start |
| --- | --- | --- | --- |
| Plaintext | 7.7, 6.6, 5.8 | 15.3, 8.7, 7.7 | 132, 127, 136 |
| BoringSSL (netty-tcnative) | 34.9, 12.1, 10.5 | 39.2, 21.5, 24.0 | 162, 172, 168 |
| JDK | 68.5, 23.7, 19.7 | 82.4, 45.8, 61.1 | 163, 158, 170 |

BoringSSL takes half the user time of the JDK in every round, for about the same memory, so it is the default. Netty falls back to the JDK where the
native library does not load, which includes every platform but Linux on x86-64. Either provider costs about 35 MB, which takes a secure site
node over its 150 MB target.

## What went wrong

- The JOSE library throws an unchecked exception for a token whose header is JSON `null`. On a worker that stops the node, so an anonymous
  request could have. The bad-token test found it; any exception from parsing now means a refusal.
- Turning off Jackson's getter detection also hides record accessors, and the topology was written without its fields.
- The Vert.x BOM gives `slf4j-jdk14` the test scope. Tests logged, and installed nodes did not.
- One test found its port bound after a restart. The cause was not isolated: either a concurrent test run, or an event loop that ended without closing
  its channels. Listeners are now closed explicitly, and each test run has its own loopback address.
- The fleet view first showed one member's status. Sites report to the leader while followers send the snapshots, so the page now merges all members.

## The checks of a link

Links between nodes use mutual TLS 1.3. The HTTP port also allows TLS 1.2. A certificate's subject is `CN=node, T=role, OU=site`, and its alternative name is the node's `host`. A node refuses a link, or closes it within two seconds, unless all of these hold:

- The certificate is from the fleet CA, and is neither expired nor revoked.
- The catalog has or had that node at that site. For an unknown node, the topology file decides.
- The cluster id and the protocol version match.
- A link to a [witness](../docs/operators/witnesses.md#credentials), or to the commit group's internal channels, comes from a commit node.
