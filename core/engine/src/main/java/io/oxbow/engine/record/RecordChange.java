package io.oxbow.engine.record;

import org.jspecify.annotations.Nullable;

/** A whole record before and after one write. Null stands for an absent record. */
public record RecordChange(RecordKey key, byte @Nullable [] before, byte @Nullable [] after) {}
