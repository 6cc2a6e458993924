/** The commit feed: its retained log, and the frames and snapshots that sites receive. */
package io.oxbow.commit.feed;
