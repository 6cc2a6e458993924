/** Latency, counts and resource use, in a form that merges across threads and machines. */
package io.oxbow.bench.measure;
