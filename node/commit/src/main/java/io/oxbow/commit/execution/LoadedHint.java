package io.oxbow.commit.execution;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.runtime.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * A hint whose {@code HintAssumptions} hold.
 *
 * @param input its body, after the assumptions
 * @param catalog the one that its writes were executed with
 */
public record LoadedHint(
    ByteReader input, long baseCsn, Catalog catalog, @Nullable HintAudit audit) {}
