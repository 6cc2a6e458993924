# The limits that remain

Releases 0.3.0 and 0.8.0 went through every place where the manual promises less than the design asks for. Most were bugs, and have a file `bug-NAME.md`. This page gives the reason for each of the others.
Most arguments have one form: two runs that a node cannot tell apart need different answers.

## No fix is possible

| Limit | Why | What the system detects |
| --- | --- | --- |
| A `single_disk` write is lost with its disk | A lone node must stay writable, and has one disk | The reply says so, `min_copies: 2` refuses, and the clients resend from their outboxes |
| Damage to a log's last append passes for a torn tail | A power loss within an append leaves the same bytes | Damage before a later sync mark or trailer stops the node. A peer or an outbox has the writes |
| A token that names a lost write gets `session_ahead` | A lost disk and a cut-off node look alike, and answering in the second case would break read-your-writes | Resending the write ends it |
| A catalog change that affects most of a long tail delays the site's verdicts | The read after a verdict needs a view at its CSN, so [each affected write must first commit or run again](bug-catalog-change-stalls-drain.md#still-open) | The site's CSN lags the group's |
| Losing all five commit disks loses headquarters' unarchived writes, and CSNs change | No copy exists, and the gaps cannot be filled. Reusing a CSN would make old cursors and tokens silently wrong | The report has the missing CSNs and the changed verdicts. Old cursors get `history_forked` |
| A recovery lacks writes beyond `site.retained_write_bytes` | A site's disk is bounded, and the age of the last backup is not | The report has the missing CSNs |
| After a gap, a verdict that no site stores is not compared, and a write that no surviving disk holds is lost | No copy of it exists outside the client | `lost_csns`. Witnesses or an archive keep both |
| A restore has a gap if one witness was rolled back and another is down | A commit is on two of three witnesses, so the two that answer may both lack it. They look as they would without that commit. Waiting for the third would end every restore after a lost witness | `unused_witnesses`. The restore can be repeated with the third |
| A gap names headquarters' lost writes only by a range, and omits a catalog change that neither a site nor the key directory has recorded | No surviving disk has them, so a group that made them and one that did not leave the same evidence. Witnesses or an archive keep them | `lost_csns`, and a line of the report that says so |
| After a gap, a late site's writes run after newer ones | A late site and a destroyed one look alike, so keeping the order means refusing all writes for an unbounded time. The admin chooses that wait. | Each changed verdict is listed |
| A repeated recall lists the gap's earlier claims of its pallets | They run after it in the new history, so its `recall place` could not count them. Without the exception, nothing in that history would show that a recalled pallet has left | The exception says truly that the write's node did not know of the recall |
| A backup from before an undo of release 0.6.0 brings the undone writes back | A backup holds the state at its CSN, and the admin may name one to return to that branch. Only a witness or a retained backup can show, before the group starts, that a later branch exists | With either, the restore refuses |
| Three old commit directories can form a second group | Until a message from the new history arrives, they are in the state of a group after a power loss, which must resume | Sites do not follow a history that they have left |
| A restarted member needs four of five | Its disk may be an old copy, whose forgotten vote only the other four can rule out. [empty-disk-admission.md](empty-disk-admission.md) has the model, and the weaker rules that it refutes | The status names the wait |
| An override of that rule on an old disk loses commits, and can reuse the CSNs of uncommitted entries | [The three disks are the same](bug-override-reuses-csns.md) whether the disk is old or current. The admin asserts which | Witnesses fence the group. Sites report a gap |
| An isolated node on a rolled-back disk acknowledges the pick of an expired reservation | [It cannot know of the rollback](bug-expiry-after-disk-rollback.md#why-no-fix-is-possible), and without one it must accept the pick | The pick is rejected and listed. `min_copies: 2` refuses it |
| An empty site node needs a peer | It cannot tell a new site from one whose other disks hold its acknowledged writes | The status names the wait |
| A site that was cut while all five members moved cannot find them | It has no valid address, and only sites open links | `uplink_error` |
| A cut site serves a revoked token, and a retired site acknowledges writes | No message reaches it, and a cut site must stay writable | Any peer passes the news on. Such writes are listed or rejected, and a supervisor can block a device locally |
| Tentative outcomes change, two cut sites both win, and a firm prediction can change through the site's other nodes | Each side of a split accepts writes without the other | Every changed prediction is listed |
| A clone of an outbox can deliver a write that the original skipped, or overturn its binding conflict. So can a client that resends with another token at another site, and sends no `attempt` | Neither the original nor any node that it reaches knows of the copy | It runs once, and is listed |
| A resend whose first reply was lost observes, chooses and holds as the second site's | [Only the cut site knows of the first copy](bug-resend-moves-holding.md), and the second site must accept the write | The overturned writes are listed |
| `changed` is false at a node that lacks a retry's copy, and after `deferred` | [That node cannot know of the copy](bug-retry-reported-unchanged.md#the-limit). A deferred write has no prediction from which its verdict could differ | The client libraries compare their own prediction. A deferred write's rejection is listed |
| A write that is resent at another site after its verdict has expired shows twice, unless it has `resend_age_ms` | [A site's disk is bounded, and sessions are not](bug-roaming-write-shown-twice.md) | It commits once |
| A look-up without `content_hash` can give the verdict of another write with that id | [The two clients send the same request](bug-reused-id-gets-other-verdict.md) | The second write is rejected and listed |
| In a browser, two nodes behind one URL can make a refusal look final | The browser repeats a request by itself, and shows the page only the second node's answer | |
| An outbox of 0.1.0 that is given the wrong principal can run a write twice | [The file does not name its principal](bug-legacy-outbox-runs-twice.md) | It does not open until the application names one |
| New writes pass a blocked one, so verdicts leave the order of submission | The blocked write can commit at a cut site at any time. Waiting for it would stop the device for as long | `onError`, before the next submission |
| A browser can evict or clear an outbox | A page has no storage that the browser and its user cannot delete. Refusing to work without persistence would stop every page that is not installed | `PersistenceDeniedError` |
| A device keeps a worker's signing key until `signOut` or another token | The key must survive a restart without a network, and only the application knows that the worker has left | |
| Signed writes run for three days after their token's expiry, and a revocation rejects honest ones | No node sees when a device signs. An honest scan from before that time equals one that a thief signs later with a copied key | Each rejected write is listed, and can be retried |
| A count that its node defers is rejected, and an unobserved import replaces concurrent changes | Both are differences from what the site had at that moment, which that node lacks. [A guess invents stock](bug-count-behind-deferred-write.md), and waiting for the missing writes would refuse writes for a whole cut | Both are listed as `count_unobserved` |
| A change of a booking or claim after its site's seal can lose to a revert, and later writes that read a reverted record stand | The site can be cut just after its seal, and must stay writable. Running later writes again would change their verdicts | The losing write is listed |
| The write log and the ledger of imported calls expire, whatever readers and the archive still need | Disks are bounded, and a reader may never return. Waiting for one would stop all commits | `expired`, and `OxbowArchiveLagging` before `OxbowArchiveGap`. A call that is repeated after 7 days is not detected |
| Verdicts expire | Disks are bounded, and a client may never return | The answer is `expired`, and the write never runs again |
| A session keeps a row for good | A resend and a first copy are the same request, and may come at any time. Telling them apart for n sessions [takes at least n bits](bug-session-records-never-expire.md#why-no-fix-is-possible) | The capacity guide states the size |
| A claim whose reply was lost waives a later recall | Its node cannot know of the loss, and its entry equals that of a claim that a worker has acted on | It is listed with `pallet_quarantined` |
| A provisional pallet is shipped onward although its lot is recalled | Its lot is [in a title that the site does not have](bug-recalled-pallet-leaves-unlisted.md), and the pallets of other lots must go on | The shipment is listed |
| At a cut site, the first write of a device that was offline beyond the verdicts' retention delays reads of the records that it changes | The node [cannot tell it from the copy of an expired write](bug-resend-age-rejects-count.md). The view must show the first and must not run the second | The read gets `session_ahead` until the heal |
| A stolen node's disk backdates writes until the node is revoked | A cut site must accept that node's proof of a time alone, and the disk has all that the node had. Signatures would not change that | The write is listed with `credential_revoked` |
| A scheduled call has no deadline, and a dead node delays an expiry | That node may be cut off, and may have acknowledged a pick | `pending_seal` names the node |
| A result can be withheld | It can quote records that the token may not read | The verdict itself is always given |
| A compromised site node writes as any principal | A cut site authenticates its scanners alone, and sees their bearer tokens | The commit group limits it to the site's partitions |
| Divergence is served until a digest finds it | A wrong record with a right checksum shows only in a comparison, which reads both stores, and which a cut site cannot make. A pass takes up to a week | `digest_mismatches` |
| A watcher that is slower than its prefix never becomes current | No bounded buffer lets it catch up | |
| A token shows the verdicts of only eight sessions, so a lagging node can call an older session's write tentative again | A token is a header of bounded size, and a client's sessions are unbounded. Two clients with one token then differ in whether they saw the verdict, and a cut node must acknowledge the resend of the one that did not | Reads still wait for the token's CSN. The client libraries keep a verdict in the outbox, so theirs never reverts |
| A session keeps 512 ranges of skipped sequences | Each write rewrites the session's record, so it must be bounded. Beyond the bound, a skipped sequence and a used one look alike, and running the copy could double a write | The copy is listed as `duplicate_unverifiable` |
| A call that ranks records, without a single variable for the one selected, and that also counts them, is rejected after a record is added | The same expression can be a ranking or a count, and no execution on one state gives both the old choice and the new count | `choice_unavailable`, which is listed. `choose` separates the two |
| Writes that one opening had queued behind a write that an older site cannot read wait with it | They are in one session, and the application has their ids. The first may commit through another site at any time, so running the others first would break the session's order | The outbox reports the block, and new writes go ahead |
| A holding without a site has no owner | Release 0.1.0 did not store who made it, and its log may be truncated. At headquarters, omitting `for_site` asks for a holding that any site may use | A site still acts only on the holding that it saw, if that has an id |
| Until `finalize`, an import at a site needs `--overwrite`, and a call chooses again at its commit | Nodes of 0.6.0 must execute the write alike, and know neither the check nor a stored choice | The import is refused. The call's verdict is listed if its result differs |
| An object that a pallet's field `quarantine` had before 0.7.0 quarantines it | Records have no reserved fields, and release 0.7.0 has stored real quarantines under that name. Ignoring some of them could release a quarantined pallet | The claim is rejected with `pallet_quarantined` |
| A node that is damaged again during four salvages or three rebuilds does not start | Each set-aside copy may be the only one of some write, and the disk is bounded. Going on would have to delete one | The error says to replace the disk, and the copies stay |
| A CSV row among the first ten, after a blank row, or near a header that is spelled like a title, that has the only named column's name is [refused](bug-data-row-is-refused-as-header.md) | `owner,id` above `ID,NUT` is a header and a row, and `Sorted by,SKU` above `sku,name` is a title and a header. A title's further lines, such as `Site,Leeds`, have the form of rows too. The files differ only in what the words mean, so any rule imports one of them wrongly | Nothing is loaded, and the error names the option that decides it |

## The only fix is a feature

| Limit | Why | The feature |
| --- | --- | --- |
| `reserve_oldest_pallet` looks at 1,000 free pallets of a SKU, and at 256 titles | One execution has bounded work, and a rejected call stores no progress. A recall is one catalog record that changes no pallet, so no index omits its pallets, and any search must step over each. Skipping them in the engine would move the limit to about 15,000, at 256 of 4,000,000 steps each | A background job that maintains an index of unrestricted records, at every site and for each recall and lifting |
| A revoked node with altered software can have its pending writes run unlisted | A write is listed if its accepted CSN precedes the revocation, and the node writes that CSN. Listing every write until the seal instead would not end, since the revoked node blocks the seal until it is removed | A node's signature on each log entry |
| An excluded site that is upgraded after its link has returned acknowledges writes on one disk | Its first upgraded node applies the finalization, and then holds writes and commits that its old peers cannot read. Until a second node is upgraded, it is a lone node, and its replies say `single_disk` | A feature version for each replica set |
| A forked node is not ready while its site is cut and its peers serve the restored history | It must hand over its lost writes before it follows, and only the leader takes them. [Serving or following first gave wrong answers](bug-unreported-node-not-ready.md). The site stays writable through its peers | Resubmission through a peer |
| A repair recovers no tentative write behind an unreadable record | A node's log is a prefix of each origin's writes, and the later ones may depend on the lost one. A `replicated` write has another copy | A tool that exports the readable rest, for an operator to submit as new writes |
| A read shows no recall for a pallet in transit or a provisional one | The engine matches a recall against one record. Only the freight procedures know that such a pallet's fields are inside `handover/` or `title/`. The dashboard says that it has not checked, and `recall place` counts them | Reads that run a procedure of the pack |
| An inline write chooses again at its commit | It has no definition that could say `reselect`, so keeping its choice would leave an admin no way to take the first records at the commit | `choose` and `reselect` in a write |
| A history at a site needs a token for `hq`, which reads every partition | A history shows other sites' principals and arguments, which [a site's token may not read](record-search.md) | A right to the histories of one site's partitions |
| Anyone who has a device can read its local copies | They must open after a restart without a network, so the device holds any key | Keys that the worker's secret or the platform's key store unlocks |
| A restore cannot stop at a chosen time | It would take back verdicts that clients have seen. `revert --after` removes the same writes and keeps the verdicts | A second history that clients choose to follow |

## Speed

Storms miss their targets for latency and heal time, a disjoint tail of 4,000,000 writes costs too much, and [a lossy uplink that flaps every 5 s](lossy-uplinks.md#what-stands-in-the-way) heals slowly. [The README](../README.md#speed) reports them. No answer depends on them, and no argument excuses them.

## The review of release 0.8.0

An independent reader (a model) tried to find a fix for each argument that the developers added in this release. [Another reader](changed-checks.md#a-review-of-the-checks-and-limits-of-gaps) had judged those about gaps and excluded sites.

| Argument | Finding |
| --- | --- |
| [A session's row](bug-session-records-never-expire.md) | An independent reader (a model) agrees. Listing an old first copy as `duplicate_unverifiable` would bound the rows, but would not run an acknowledged write |
| [1,000 recalled pallets](bug-search-ends-in-recalled-pallets.md) | An independent reader (a model) agrees. The accepting node could search without a bound, since it stores its choice. That needs procedures that can loop and pause, which is a feature too |
| [A row with the key column's name](bug-data-row-is-refused-as-header.md) | An independent reader (a model) agrees. An option that names the header's line would add nothing to `--type` |
| [Writes behind an unreadable one](bug-older-node-costs-write.md) | An independent reader (a model) agrees. A resend with `skip` would let them pass, but the acknowledged write would then run after its own session's later writes. `abandonWrite` offers that |
| [A catalog change that affects a tail](bug-catalog-change-stalls-drain.md#still-open) | An independent reader (a model) agrees for writes that the change does affect. Replaying only what a read needs is no faster on a hot key. The three kinds that replay more than they must are an open bug |
| [A ranking that also counts](bug-ranking-call-is-rejected.md), [the pace of digests](bug-divergence-is-found-late.md), [a revoked node with altered software](bug-stolen-node-passes-revocation.md) | An independent reader (a model) agrees. The first is a rejection that `ChoiceIsKept` allows. The last is beyond the assumption that nodes do not lie |
| The gaps' rows, and the excluded site | An independent reader (a model) agrees with the other reader |
| [A withheld choice](bug-withheld-choice-waives-recall.md) | It holds for a lost reply. A failed confirmation has a fix, and is an open bug |
| [A resend's age](bug-resend-age-rejects-count.md) | It holds for the write's own records after a week offline. Other records and a corrected clock have fixes, and are an open bug |
| [The acceptance key](bug-stolen-node-passes-revocation.md) | It holds for a node's disk. A backup and an admin's token have a fix, and are an open bug |
| [A log's last appends](bug-damage-passes-for-old-disk.md) | It holds for the last one. The 16 before it have a fix, and are an open bug |
| [A read's wait for unnamed sessions](bug-many-outboxes-exceed-token-limit.md) | It holds for one token, but not for a client library. That is an open bug |

That reader also compared the manual with the promises, and wrote the rows that were missing. Most repeat the argument of a bug's file. No second reader has checked them.
