# The limits that remain

Release 0.3.0 went through every place where the manual promises less than the design asks for. Most were bugs, and have a file `bug-NAME.md`. This page gives the reason for each of the others.
Most arguments have one form: two runs that a node cannot tell apart need different answers.

## No fix is possible

| Limit | Why | What the system detects |
| --- | --- | --- |
| A `single_disk` write is lost with its disk | A lone node must stay writable, and has one disk | The reply says so, `min_copies: 2` refuses, and the clients resend from their outboxes |
| Damage to a log's last append passes for a torn tail. So can damage to the 16 before it, if a power loss has also torn an append across sectors | A power loss within an append leaves the same bytes. A torn append can destroy both trailers, and only a second disk write for each acknowledgement would keep one | Damage before a later sync mark or trailer stops the node. A peer or an outbox has the writes |
| A token that names a lost write gets `session_ahead` | A lost disk and a cut-off node look alike, and answering in the second case would break read-your-writes | Resending the write ends it |
| A catalog change that affects most of a long tail delays the site's verdicts | The read after a verdict needs a view at its CSN, so [each affected write must first commit or run again](bug-catalog-change-stalls-drain.md#still-open). No independent reader has checked this argument | The site's CSN lags the group's |
| Losing all five commit disks loses headquarters' unarchived writes, and CSNs change | No copy exists, and the gaps cannot be filled. Reusing a CSN would make old cursors and tokens silently wrong | The report has the missing CSNs and the changed verdicts. Old cursors get `history_forked` |
| A recovery lacks writes beyond `site.retained_write_bytes` | A site's disk is bounded, and the age of the last backup is not | The report has the missing CSNs |
| A gap names headquarters' lost writes only by a range, and omits a catalog change that neither a site nor the key directory has recorded | No surviving disk has them, so a group that made them and one that did not leave the same evidence. Witnesses or an archive keep them | `lost_csns`, and a line of the report that says so |
| After a gap, a late site's writes run after newer ones | A late site and a destroyed one look alike, so keeping the order means refusing all writes for an unbounded time. The admin chooses that wait. | Each changed verdict is listed |
| A repeated recall lists the gap's earlier claims of its pallets | They run after it in the new history, so its `recall place` could not count them. Without the exception, nothing in that history would show that a recalled pallet has left | The exception says truly that the write's node did not know of the recall |
| A backup from before an undo of release 0.6.0 brings the undone writes back | A backup holds the state at its CSN, and the admin may name one to return to that branch. Only a witness or a retained backup can show, before the group starts, that a later branch exists | With either, the restore refuses |
| Three old commit directories can form a second group | Until a message from the new history arrives, they are in the state of a group after a power loss, which must resume | Sites do not follow a history that they have left |
| A restarted member needs four of five | Its disk may be an old copy, whose forgotten vote only the other four can rule out. [empty-disk-admission.md](empty-disk-admission.md) has the model, and the weaker rules that it refutes | The status names the wait |
| An empty site node needs a peer | It cannot tell a new site from one whose other disks hold its acknowledged writes | The status names the wait |
| A site that was cut while all five members moved cannot find them | It has no valid address, and only sites open links | `uplink_error` |
| A cut site serves a revoked token, and a retired site acknowledges writes | No message reaches it, and a cut site must stay writable | Any peer passes the news on. Such writes are listed or rejected, and a supervisor can block a device locally |
| Tentative outcomes change, two cut sites both win, and a firm prediction can change through the site's other nodes | Each side of a split accepts writes without the other | Every changed prediction is listed |
| A clone of an outbox can deliver a write that the original skipped, or overturn its binding conflict | Neither the original nor any node that it reaches knows of the copy | It runs once, and is listed |
| Verdicts expire | Disks are bounded, and a client may never return | The answer is `expired`, and the write never runs again |
| A session keeps a row for good | A resend and a first copy are the same request, and may come at any time. Telling them apart for n sessions [takes at least n bits](bug-session-records-never-expire.md#why-no-fix-is-possible) | The capacity guide states the size |
| A claim whose reply was lost, or whose confirmation failed, waives a later recall | Its node [logs it before it can know that](bug-withheld-choice-waives-recall.md), and the entry equals that of a claim that a worker has acted on | It is listed with `pallet_quarantined` |
| A scheduled call has no deadline, and a dead node delays an expiry | That node may be cut off, and may have acknowledged a pick | `pending_seal` names the node |
| A result can be withheld | It can quote records that the token may not read | The verdict itself is always given |
| A compromised site node writes as any principal | A cut site authenticates its scanners alone, and sees their bearer tokens | The commit group limits it to the site's partitions |
| Divergence is served until a digest finds it | A wrong record with a right checksum shows only in a comparison, which reads both stores, and which a cut site cannot make. A pass takes up to a week | `digest_mismatches` |
| A watcher that is slower than its prefix never becomes current | No bounded buffer lets it catch up | |
| A token shows the verdicts of only eight sessions, so a lagging node can call an older session's write tentative again | A token is a header of bounded size, and a client's sessions are unbounded. Two clients with one token then differ in whether they saw the verdict, and a cut node must acknowledge the resend of the one that did not | Reads still wait for the token's CSN. The client libraries keep a verdict in the outbox, so theirs never reverts |
| A session keeps 512 ranges of skipped sequences | Each write rewrites the session's record, so it must be bounded. Beyond the bound, a skipped sequence and a used one look alike, and running the copy could double a write | The copy is listed as `duplicate_unverifiable` |
| A call that ranks records, without a single variable for the one selected, and that also counts them, is rejected after a record is added | The same expression can be a ranking or a count, and no execution on one state gives both the old choice and the new count | `choice_unavailable`, which is listed. `choose` separates the two |
| Writes that one opening had queued behind a write that an older site cannot read wait with it | They are in one session, and the application has their ids. The first may commit through another site at any time, so running the others first would break the session's order | The outbox reports the block, and new writes go ahead |
| A resend does not end a read's wait for the writes of a session that its token no longer names | A header is bounded, and a client's sessions are not. The only shorter name is the stamp of the acknowledged copy, and dropping a write would end read-your-writes silently | The read gets `session_ahead`. New writes go ahead |
| A holding without a site has no owner | Release 0.1.0 did not store who made it, and its log may be truncated. At headquarters, omitting `for_site` asks for a holding that any site may use | A site still acts only on the holding that it saw, if that has an id |
| A node that is damaged again during four salvages or three rebuilds does not start | Each set-aside copy may be the only one of some write, and the disk is bounded. Going on would have to delete one | The error says to replace the disk, and the copies stay |
| A CSV row among the first ten, or after a blank row, that has the only named column's name is [refused](bug-data-row-is-refused-as-header.md) | `owner,id` above `ID,NUT` is a header and a row, and `Sorted by,SKU` above `sku,name` is a title and a header. A title's further lines, such as `Site,Leeds`, have the form of rows too. The files differ only in what the words mean, so any rule imports one of them wrongly | Nothing is loaded, and the error names the option that decides it |

## The only fix is a feature

| Limit | Why | The feature |
| --- | --- | --- |
| `reserve_oldest_pallet` looks at 1,000 free pallets of a SKU, and at 256 titles | One execution has bounded work, and a rejected call stores no progress. A recall is one catalog record that changes no pallet, so no index omits its pallets, and any search must step over each. Skipping them in the engine would move the limit to about 15,000, at 256 of 4,000,000 steps each | A background job that maintains an index of unrestricted records, at every site and for each recall and lifting |
| The acceptance key of an unreported theft, or of a backup, backdates writes until an admin replaces it | A cut site must verify another site's proof alone, so every catalog holds what verifies one. With a MAC, that also makes one. Even signatures would leave a stolen node's own key valid until its revocation. The write is listed with `credential_revoked` | A signature in each acknowledgement, and each node's public key in the catalog |
| A revoked node with altered software can have its pending writes run unlisted | A write is listed if its accepted CSN precedes the revocation, and the node writes that CSN. Listing every write until the seal instead would not end, since the revoked node blocks the seal until it is removed | A node's signature on each log entry |
| At a cut site, a resend that [seems older than the retention](bug-resend-age-rejects-count.md), and has no known predecessor, stops its session's reads | The node cannot tell a new write from the copy of an expired one. The view must show the first and must not run the second, so either answer to the read can be wrong. Only evidence from the time of the submission could separate them, and a device that was offline for the whole week has none | Each write stores the CSN that its device had seen, and the commit group publishes the CSN through which marks have expired |
| An excluded site that is upgraded after its link has returned acknowledges writes on one disk | Its first upgraded node applies the finalization, and then holds writes and commits that its old peers cannot read. Until a second node is upgraded, it is a lone node, and its replies say `single_disk` | A feature version for each replica set |

The acknowledgement p99 of a storm misses its target. That is a matter of speed, which [the README](../README.md#speed) reports; no answer depends on it.
