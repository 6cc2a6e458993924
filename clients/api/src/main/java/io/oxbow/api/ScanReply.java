package io.oxbow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of records. {@code next} is the following request's {@code after}, or null at the end. */
public record ScanReply(List<RecordReply> records, @Nullable String next, long csn) {}
