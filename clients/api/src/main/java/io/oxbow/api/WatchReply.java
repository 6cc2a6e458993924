package io.oxbow.api;

import java.util.List;

/**
 * One page of a watch: the next edits of the watcher's copy of the records.
 *
 * @param reset whether the copy must be emptied first
 * @param current whether the copy then equals the view
 * @param next the following request's {@code after}
 */
public record WatchReply(
    boolean reset,
    List<RecordReply> records,
    List<String> deleted,
    boolean current,
    String next,
    long csn) {}
