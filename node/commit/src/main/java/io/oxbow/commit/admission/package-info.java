/**
 * Storm control at the leader: credits, the two lanes, and the batching of blocks into commands.
 */
package io.oxbow.commit.admission;
