/** The replicated log of the commit group: Raft and the restart rule. */
package io.oxbow.consensus;
