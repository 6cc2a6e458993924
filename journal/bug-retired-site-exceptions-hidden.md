# Retiring a site took its open exceptions off the fleet's list

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A site had an open exception, and `retire-site` succeeded. The fleet's list and its gauge then had none. Only a request that named the site still showed the entry.

**Cause.** `site=*` stood for the replica sets of the registered sites.

**Fix.** It includes those of retired sites, and `retire-site` prints the count of open entries. They can be resolved at headquarters, but not retried, since only their site could do that.

**Cost.** None.

**Why the checks missed it.** The manual described it, and no test retired a site that had an exception.

**Test.** `ExceptionApiTest.fleetListHasTheEntriesOfARetiredSite`.
