package io.oxbow.cli.bulk;

import org.jspecify.annotations.Nullable;

/**
 * One row of an input file: a record, or the arguments of a call.
 *
 * @param key empty for a call
 * @param value a JSON object in UTF-8
 * @param exportedVersion null unless {@code export} wrote the row
 * @param isAsExported whether its cells are known to be unedited, whatever types made {@code value}
 *     of them
 */
record ImportRecord(
    long lineNumber,
    String partition,
    String key,
    byte[] value,
    @Nullable ExportedVersion exportedVersion,
    boolean isAsExported) {}
