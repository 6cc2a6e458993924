/** One set of scenarios that every client library must pass on a real cluster. */
package io.oxbow.systemtests.conformance;
