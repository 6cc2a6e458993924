/** The rules of the commit order: one command's passes, hints, verdicts and sessions. */
package io.oxbow.commit.execution;
