package io.oxbow.service;

import io.oxbow.replication.LoggedWrite;
import java.util.List;

/**
 * The matching writes of CSNs ({@code fromCsn}, {@code toCsn}], in commit order.
 *
 * @param nodeCsn a CSN that the node had reached, at least {@code toCsn}
 */
public record LogPage(long fromCsn, long toCsn, long nodeCsn, List<LoggedWrite> writes) {}
