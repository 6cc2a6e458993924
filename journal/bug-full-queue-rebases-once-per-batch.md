# A full queue of commits caused one rebase for each batch

- **Found by** a developer (a model), in a storm of 30 real sites across machines.
- **Symptom.** The commit group had decided everything after 30 s, but four of twelve sites took 46 or 68 s. In each, one node had replayed 540,000 to 556,000 writes, and its peers 67,000 to 177,000.
- **Cause.** A full queue (`site.rebase_bytes`) makes a rebase due at once. That rule was evaluated for each batch that the rebase took, and turned false when the first had left the queue.
  The next batch filled the queue again, and each publication restarted the rebase interval. So a node whose queue had filled once ran a rebase for every 256 KiB of frames, about 6,000 writes, until the drain ended.
  A node that catches up fills its queue first.
- **Fix.** `Replica.step` asks once whether a rebase is due, and then takes every stable batch.
- **Wrong guesses.** A dropped change list, a full replay after a catalog change, and a starved thread of low priority. A node that was stopped for 70% of the time replayed less than its peers, since its queue never filled.
- **Why the checks missed it.** The tests of a full queue set it below the size of one batch, and the local storms have too few shared changes to fill 16 MiB between two rebases.
- **Test.** `PartlyContendedDrainTest.rebaseTakesAllBatchesOfAFullQueue`: 21,809 replays before, and 7,609 after.
- **Gain.** A site with a starved node healed in 45 s in place of 101 s ([site-heal.md](site-heal.md#drains-that-last-a-minute)).
