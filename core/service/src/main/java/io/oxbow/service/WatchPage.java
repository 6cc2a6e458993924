package io.oxbow.service;

import java.util.List;

/**
 * The next edits of a watcher's copy of a key range.
 *
 * @param isReset whether the watcher must empty its copy first
 * @param records replace those of the copy; one without a value is a deletion. No key occurs twice,
 *     because a reply lists the deletions apart from the records
 */
public record WatchPage(
    boolean isReset, List<RecordResult> records, WatchCursor cursor, long csn) {}
