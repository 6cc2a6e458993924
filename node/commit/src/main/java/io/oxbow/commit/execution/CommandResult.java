package io.oxbow.commit.execution;

import io.oxbow.service.WriteResult;
import java.util.List;

/**
 * What the submitters of an executed command need to know.
 *
 * @param term the term in which the command was proposed; 0 for an entry of Raft's own
 * @param sections in order
 */
public record CommandResult(
    long term, List<SectionResult> sections, List<DirectResult> directResults) {

  /** How a section ended. */
  public enum Status {
    COMPLETED,

    /** A budget ended first. Proposed again, the section continues with its remaining writes. */
    INTERRUPTED,

    /** It is malformed, or builds on writes that have not run. */
    SKIPPED
  }

  /**
   * A section's status, and its evaluator steps beyond those that its bytes pay for.
   *
   * @param visitedWriteCount if it was interrupted, the well-formed writes before that point. It is
   *     {@link #HAS_REFUSAL} for a direct section with a refusal, on which later writes depend
   */
  public record SectionResult(Status status, long excessSteps, int visitedWriteCount) {
    public static final int HAS_REFUSAL = -1;

    public SectionResult(Status status, long excessSteps) {
      this(status, excessSteps, 0);
    }
  }

  /** The results of a direct section's writes, in order, or none if it was interrupted. */
  public record DirectResult(long submitterId, List<WriteResult> results) {}
}
