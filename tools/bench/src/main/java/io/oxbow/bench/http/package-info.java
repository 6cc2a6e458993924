/**
 * A small non-blocking HTTP/1.1 client, cheap enough not to show in the latency that it measures.
 */
package io.oxbow.bench.http;
