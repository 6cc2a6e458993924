package io.oxbow.cli.bulk;

/**
 * One write of an import.
 *
 * @param lineNumber the line of its first row
 * @param argumentsJson the procedure's arguments in UTF-8
 * @param isDependent whether it is sent only after all chunks without this flag have committed
 */
record Chunk(long lineNumber, int rowCount, byte[] argumentsJson, boolean isDependent) {}
