package io.oxbow.cli.bulk;

/**
 * One record of an input file.
 *
 * @param value a JSON object in UTF-8
 */
record ImportRecord(long lineNumber, String partition, String key, byte[] value) {}
