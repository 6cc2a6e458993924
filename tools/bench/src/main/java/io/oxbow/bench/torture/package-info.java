/** Seeded faults on real processes under the standard workload, with the history checked. */
package io.oxbow.bench.torture;
