/** Workloads and benchmarks. */
package io.oxbow.bench;
