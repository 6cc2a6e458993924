# Compressing uploads and frames by columns

## Problem

One site's heal of 400,000 warehouse writes filled its 20 Mbit/s link: 42 bytes a write went up and 57 came down. The targets are 34 and 40.
A write has 213 bytes, of which about 20 are information. zstd spent most of the rest on matches, since the constant parts of a write lie in about eight pieces between its values.

## Options for the upload

| Option | Bytes a write | Why not |
| --- | --- | --- |
| zstd level 3 on blocks of 128 KiB, as before | 41.5 | |
| Blocks of 550 KB | 37.1 | A block would hold the site's loop for 2 ms, and resume worse on a thin link |
| One stream for each link with a 4 MiB window; with level 9 | 35; 31, measured earlier | The Raft log stores blocks verbatim, so the member would compress each again, and keep a window for each site |
| **Columns** | 22.7 | Chosen |
| Columns, and blocks of 550 KB | 18.3 | As above |

The figures are from the 398,000 writes of one site's log, encoded offline. A site that accepts one write in each entry, as under live load, gets 23.9 in place of 43.2.

## Design

A row is split into a *shape*, which has its constant bytes and the lengths of its values, and the values. Values with one map key form a column. Each column is a zstd frame of its own, so digits, hexadecimal ids and
hashes get separate entropy tables; that made packing digits into nibbles unnecessary. A value that a row repeats, such as a move's destination in its prediction, is a copy operation of the shape. Sequences and times are differences.

The decoder only follows operations, and restores the old payload byte for byte. It knows no write format, so nothing after it changed, and an encoder can pick better fields without a new version.

| For one write | zstd on rows | Columns |
| --- | --- | --- |
| Encoding at the site, ns | 560 | 910 |
| Decoding at a member, ns | 170 | 280 |

In return, the Raft log, the witnesses and the write log store 19 bytes less for each write. Level 1 gave 1% fewer bytes than level 3. Below about 30 writes a block is smaller as rows (8 writes: 105 bytes each against 115), so columns start at 48.

## Options for the download

The figures are from the frames of one heal at a site with 100,000 pallets, of which a tenth had bodies, encoded again offline. A head with a body has 10 more bytes that do not compress, so the full workload starts at 57.

| Writes in a merged frame | Bytes a write, as rows | As columns | Of those, verdicts | Columns' cost at the member, ns a write |
| --- | --- | --- | --- | --- |
| About 1,200, as they were received | 42.1 | 36.1 | 13.8 | Not warm |
| 5,000 | 35.3 | 28.8 | 12.4 | 860 |
| 10,000 | 32.6 | 26.8 | 12.4 | 590 |
| 20,000 | 30.7 | 25.2 | 12.3 | 600 |
| 60,000 | 28.3 | 23.2 | 12.2 | 490 |

Merging gains 23% by itself at 10,000 writes, and columns 18% on top. Both are functions of the frame alone, so they need no fallback, and the site stores and relays what it gets.
They run only for a link that limits its feed. In a storm of many sites the members are the limit, and do neither.

| Not built | Would gain | Why not |
| --- | --- | --- |
| Verdict runs without what the site predicted | 12 more bytes, of which the content hash is 8 | The member does not know what the site holds: a deferred write, a rejection's reason and another site's copy all differ. Each run needs a digest and a round trip to fall back. The site's loop must read each write again, and encode the chunk for its log and its peers |
| Effects as predicted | Up to 14 more | The same, and replays replace some effects. The upload's 23 bytes would then be the limit |
| Columns in every chunk | 14% for all sites | Every member would pay for it in each flush |

My first trigger was a message that waits for the link's window. It never fired: at 20 Mbit/s the feed's own window of 512 KiB is the smaller one.

## Heals

One site with 40,000 pallets and 400,000 writes, at 20 Mbit/s and one core a node, on an otherwise idle machine of 32 cores. The runs alternated. A second fleet shared the disk in the new version's runs.

| | Before, at `2e248727` | With columns, merged frames, frames in parts and short slices |
| --- | --- | --- |
| Heal time, s | 8.9; 9.4; 9.0 | 7.6; 8.1; 6.8 |
| Upload, bytes a write | 41.9; 41.9; 41.8 | 22.8; 22.9; 22.7 |
| Download, bytes a write | 51.9; 54.8; 52.8 | 36.0; 37.3; 36.1 |
| Members' CPU time, s | 31; 35; 34 | 41; 45; 42 |
| Peak memory of a site node, MiB | 413; 415; 409 | 373; 396; 368 |

The upload's columns alone changed no heal time, since the download was the limit. The members' figure includes compilation and other changes between the two commits, so it is no measure of the columns.
`admission.backlog_window_bytes` at 6 MiB in place of 2 gave 7.4, 8.4 and 7.1 s, so it stays. The first second carries only 30,000 writes, while the member compiles its executor; then the download is the limit, at 75,000 writes a second.
On a busy machine the member's one preparing thread is the limit, at 30,000 to 50,000 writes a second. The link then has no queue, and the download stays at 55 bytes.

## The format

An uploaded block of at least 48 writes is compressed by columns once the upgrade is finalized, and so is a chunk for a [link that limits its feed](../docs/internals/links.md#a-link-that-is-slower-than-its-partitions-change). The payload is the number of columns, each one's length (varints), and zstd frames with all columns in order.

| Column | Content |
| --- | --- |
| 0, 1 | In a block: each entry's origin index, timestamp distance and write count; each write's sender index. A sender is the bytes that a session's writes begin with |
| 2 | The definitions (bytes each) of origins, senders and shapes. An index that equals the size of its table takes the next one |
| 3 | Each row's shape index. A row is the rest of a write, an effect, or one verdict of a run |
| 4 to 7 | Varints as zigzag differences: a sender's acknowledged sequence and sequence, and the block's accept time and accepted CSN |
| 8 to 47 | The values of one map key each, without lengths |

A shape is a list of operations, each a code and a byte count. Code 0 is followed by that many literal bytes, and code 1 by a distance back within the row. Any other code names the column to read.
