/** Copies the write log to a directory outside the group, and replays it onto a backup. */
package io.oxbow.commit.archive;
