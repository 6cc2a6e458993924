# Quarantines and recalls

## The problem

Headquarters could not stop a scanner from shipping a recalled pallet. It may not write an owned partition, record rules ran only for imports and superseded versions, and a list of
pallets misses those that are on a truck. A prediction of site scope must also remain the verdict.

## Where a quarantine is stored

Only the chosen options were built.

| Option | Result |
| --- | --- |
| A field in each pallet, for everything | Rejected. A recall takes a write for each pallet, needs `override_owner`, and races with moves. A lifting at headquarters would overturn a cut site's predicted rejection |
| The catalog, for everything | Rejected. A site cannot change the catalog, and a cut site's supervisor must be able to stop a damaged pallet |
| **A field for `place_quarantine`, and a catalog record for a recall** | Chosen. One function and one guard read both. A catalog record has a CSN, reaches every site, and gets the seal, which already says who has learned of a change |

A recall by value stores a copy of the index's expressions, and evaluates them on the record that a write changes. It reads no index entry, so it is in force while the index is built, and after it is dropped.

## Binding every procedure

| Option | Result |
| --- | --- |
| A check in each freight procedure | Rejected. It misses users' procedures, open old versions, inline writes and reverts |
| Run all record rules for every write | Rejected. Each pallet write would run a second program |
| **A guard, which runs only for a restricted record** | Chosen. Other writes pay a prefix comparison for each effect, and a search for one field in two rows |

Only `claim_pallet` and `reserve_oldest_pallet` changed, so that they skip such a pallet. `reserve_oldest_pallet` looks up 1, 32, 256 and then 1,000 entries. It cannot loop, so 1,000 quarantined pallets in front of a SKU stop it.
A second guard covers `title/`, because a provisional record has no lot until a write takes its title.

## Late writes

The accepted CSN alone does not decide. A claim that had predicted pallet Q could lose it, and fall back to a pallet P that was recalled meanwhile. Nobody was told of P, so it must stay.
So a write first runs with all restrictions. Only if that changes its prediction does it run without those that its node had not applied, and then without the fields, which have no CSN.
A run counts only if it reproduces the prediction. A field is waived only for a record that the prediction was about (bug-known-quarantine-waived.md).

A lifted recall stays in the catalog until the seal, and binds the writes that were predicted under it. Otherwise a predicted rejection of site scope would commit.

## Checks

The model binds headquarters' writes exactly. For a site's write it follows the verdict, unless every node that got the write had already applied the recall (`SubmissionCsn`).
A second `OwnedWriter` checks that predictions of site scope stand, and `torture`'s `RecallWriter` checks the exceptions. One run of 60 s had 113 rejections and 30 listed writes.
`OwnedOutcomeStands` catches the planted bugs `recall-is-waived-for-a-site-that-knew` with seed 1, and `recall-rejects-earlier-writes` with seed 2. The model catches `guard-ignores-deletions` with seeds 6 and 8.

## Mistakes

- The guard first compared the first restriction of the old and the new value. A pallet that was also recalled by id could then be given another lot. `find_restriction` now lists all names.
- The model applied a recall by carrier to stock records with that attribute. Seed 8 showed it.

## Limits

A retry can leave copies of one write at two nodes, of which only one knew of a recall. The copy that commits first decides, and the other's client is told that its verdict changed. The simulator's and `torture`'s writers for this promise therefore use one node.

## Measurements

`oxbow recall place` with a supervisor's token, two sites and five members on one machine with a load average above 100, three runs each. The times include 1.5 to 1.8 s for starting the command, which is what `recall status` took.

| Recall | In force after | Both sites confirmed after |
| --- | --- | --- |
| 10 ids | 1.7 to 2.3 s | 3.1 to 3.6 s |
| A lot of 10 | 1.7 to 3.7 s | 2.9 to 5.0 s |
| A lot of 100,000 | 1.6 to 3.0 s | 3.3 to 5.1 s, after the command has counted the pallets |
| 100,000 ids of 18 digits, in 10 writes | 2.8 to 3.3 s | 4.5 to 5.2 s |

Without any quarantine, `ExecutorBenchmark` took 1276, 1862 and 1248 ns a write before the guards, and 1348, 1314 and 1337 ns with them. Those are the best rounds of alternating runs on a loaded machine, so the cost is about 70 ns.
