/** The records that one command reads and writes, and where their base values come from. */
package io.oxbow.commit.execution.records;
