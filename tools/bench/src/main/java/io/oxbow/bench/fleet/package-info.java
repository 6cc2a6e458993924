/**
 * The storm across machines. Its processes share only a wall-clock schedule, and send their results
 * to one collector as plain files.
 */
package io.oxbow.bench.fleet;
