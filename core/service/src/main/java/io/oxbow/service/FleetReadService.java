package io.oxbow.service;

import java.util.List;

/**
 * The reads of committed state across all partitions that the caller may read. A commit node
 * answers them, and a site node forwards them. The threading rule of {@link ReadService} applies.
 */
public interface FleetReadService {
  /** Responds with the names of the partitions, sorted. */
  void listPartitions(RequestContext context, Responder<List<String>> responder);

  /**
   * Responds with a page of records, ordered by partition. All pages of one read have one CSN. A
   * later page is refused with {@code expired} unless the member still has that view.
   */
  void readRecords(
      RequestContext context, FleetScanRequest request, Responder<RecordPage> responder);

  /** Responds with the next changes, or refuses with {@code expired} if the log lacks them. */
  void listChanges(
      RequestContext context, FleetChangeRequest request, Responder<FleetChangePage> responder);
}
