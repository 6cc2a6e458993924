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
