/** Stock whose total across partitions never changes, for checks of the reads across partitions. */
package io.oxbow.bench.totals;
