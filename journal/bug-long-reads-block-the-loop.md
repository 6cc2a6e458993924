# Long reads blocked a node's other clients

- **Found by** an independent tester (a model).
- **Symptom.** `exceptions?limit=10000` delayed a site's acknowledgements by up to 0.85 s, and the fleet's verdicts by 0.47 s at the leader. Scans and exports delayed a site's by 0.1 to 0.2 s.
- **Cause.** A page was read, explained and encoded in one step of the main loop.
- **Fix.** The loop only selects immutable inputs, and workers do the rest. `PageEncoder` encodes every page of records, changes and exceptions above 16 KiB.
  At a site, `PageReader` reads scans and changes from a retained snapshot. `DetachedScan` copies the tentative values that the page can use, so it still shows one view.
- **Tests.** `LargeScanTest` and `ExceptionApiTest.pageOfSeveralPartsHasEachEntryOnceAndItsCursor` check the answers.

One client repeats the request on 100,000 pallets and 12,000 exceptions, while probes write 50 times a second. Cells are p99/maximum in ms, from single runs of 8 s on a shared machine with a load of 35 to 90 on 32 cores.

| Request | Probe | Release 0.6.0 | With workers | And in parts |
| --- | --- | --- | --- | --- |
| None | Acknowledgement | 12/17 | | 14/16; 27/34 |
| Scan of 10,000 at the site | Acknowledgement | 95/110 | 22/25 | 18/23 |
| Export at the site | Acknowledgement | 101/133 | 20/29 | |
| Changes at the site | Acknowledgement | 29/31 | 13/23 | 23/28 |
| 10,000 exceptions at the site | Acknowledgement | 572/620 | 136/161 | 23/27; 17/20 |
| None | Verdict at another site | 20/23 | | 25/29; 47/75 |
| Scan of 10,000 at the leader | Verdict at another site | 53/81 | 21/26 | |
| 10,000 exceptions at the leader | Verdict at another site | 497/556 | 41/55 | |

**Wrong guess.** Workers alone did not fix a site's exception list. The likely cause is a full collection for each page: 10,000 decoded entries outlive a young generation of 20 MB.
A site now reads and encodes 500 at a time into direct buffers, and its log then shows no full collection during the reads. That first run had no log of collections.

**Rejected.** Shorter pages would have been simplest, and the API allows them for scans. But a reader would lose its one consistent view of up to 10,000 records. Slices on the loop would need the tentative view to stand still between them.

**Left on the loop.** A list of a session's verdicts, a dry run, TLS for a large response, and the copy of a page that another node has read. A page of 10,000 *groups* still holds all its entries in memory.
A site reads a page of at most 1,000 records on the loop if 16 reads are queued, or if an index's prefix has over 10,000 tentative records.
