/** The state of one execution: its reads, effects, observations, record rules and index entries. */
package io.oxbow.engine.transaction;
