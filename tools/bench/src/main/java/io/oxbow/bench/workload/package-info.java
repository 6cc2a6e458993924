/** Seeded generators of the standard freight workload. They know nothing of HTTP or of time. */
package io.oxbow.bench.workload;
