/** The benchmark of reads across partitions, and of the PostgreSQL mirror. */
package io.oxbow.bench.reads;
