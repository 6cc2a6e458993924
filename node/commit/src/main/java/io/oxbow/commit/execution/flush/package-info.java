/** Makes applied commands durable: the write log, the retained log and the store. */
package io.oxbow.commit.execution.flush;
