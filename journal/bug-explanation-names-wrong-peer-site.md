# An exception names the wrong one of two peer sites as the winner

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Two peer sites took 95 units and 1 unit. A third site's exception named only the second, as the sole winner.
- **Cause.** The search read one write of each logged section, as if a replica set had one site. A resubmission's section also mixes sites.
- **Fix.** It skips the rest of a section only if that is a batch of headquarters, or an upload of a replica set with one site.
- **Test.** `LogReadsTest.changesOfPeerSitesInOneBlockNameBothSites`.
- **Cost.** An explanation reads every write of peer sites that changed the record.
