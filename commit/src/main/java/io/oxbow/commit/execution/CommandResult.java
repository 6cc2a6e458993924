package io.oxbow.commit.execution;

import io.oxbow.service.WriteResult;
import java.util.List;

/**
 * What the submitters of an executed command need to know.
 *
 * @param term the term in which the command was proposed; 0 for an entry of Raft's own
 * @param skippedLinkIds the upload links whose blocks were skipped
 */
public record CommandResult(
    long term, List<Long> skippedLinkIds, List<DirectResult> directResults) {

  /** The results of a direct section's writes, in order. */
  public record DirectResult(long submitterId, List<WriteResult> results) {}
}
