/**
 * Paged memory outside the Java heap that spills to scratch files, and the data structures built on
 * it. Nothing here knows about writes, and nothing survives a restart.
 */
package io.oxbow.replay.memory;
