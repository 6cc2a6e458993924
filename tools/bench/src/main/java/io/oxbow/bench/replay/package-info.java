/**
 * {@code bench replay}: one tentative view drains a long tail in real time, with the real executor
 * and freight procedures but no network, log or store.
 */
package io.oxbow.bench.replay;
