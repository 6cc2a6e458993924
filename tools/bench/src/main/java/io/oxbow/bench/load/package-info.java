/** The open-loop load driver: scanner sessions that use the HTTP API and record a history. */
package io.oxbow.bench.load;
