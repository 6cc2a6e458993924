/** Reads the cold records of blocks without a hint at one member, for all members. */
package io.oxbow.commit.execution.supply;
