/** The benchmarks that drive real nodes over HTTP: storm, steady and snapshot. */
package io.oxbow.bench.scenario;
