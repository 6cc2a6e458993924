package io.oxbow.witness;

import io.oxbow.runtime.MalformedDataException;
import io.oxbow.witness.wire.BranchRecord;
import io.oxbow.witness.wire.LineageRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * The branches that lead to one generation's log, oldest first. It gives each index its generation,
 * and tells how far two logs agree. The first branch includes all earlier entries.
 */
public record Lineage(List<Branch> branches) {
  public Lineage {
    branches = List.copyOf(branches);
    if (!isOrdered(branches)) {
      throw new IllegalArgumentException(describeDisorder(branches));
    }
  }

  public static Lineage of(Branch branch) {
    return new Lineage(List.of(branch));
  }

  /** Decodes the result of {@link #encode}, or throws {@link MalformedDataException}. */
  public static Lineage decode(byte[] bytes) {
    return fromRecord(Messages.parse(LineageRecord.parser(), bytes));
  }

  public byte[] encode() {
    return toRecord().toByteArray();
  }

  public Branch getLast() {
    return branches.getLast();
  }

  /** Returns the branch that holds entry {@code index}. */
  public Branch findBranch(long index) {
    return branches.reversed().stream()
        .filter(branch -> branch.baseIndex() < index)
        .findFirst()
        .orElse(branches.getFirst());
  }

  /** Returns whether {@code generation} wrote entry {@code index} of this log, or would next. */
  public boolean contains(int generation, long index) {
    return findBranch(index).generation() == generation;
  }

  /** Returns the lineage that continues with {@code next} after that branch's base. */
  public Lineage fork(Branch next) {
    List<Branch> kept = new ArrayList<>(branches);
    kept.removeIf(branch -> branch.baseIndex() >= next.baseIndex());
    kept.add(next);
    return new Lineage(kept);
  }

  /** Returns the last index that {@code branch}, which is one of this lineage, can hold. */
  long getEndIndex(Branch branch) {
    int nextIndex = branches.indexOf(branch) + 1;
    return nextIndex == branches.size() ? Long.MAX_VALUE : branches.get(nextIndex).baseIndex();
  }

  /** Returns the index through which logs of both lineages are equal; 0 without a common branch. */
  public long findCommonIndex(Lineage other) {
    for (Branch own : branches.reversed()) {
      for (Branch candidate : other.branches) {
        if (own.isSameHistory(candidate)) {
          return Math.min(getEndIndex(own), other.getEndIndex(candidate));
        }
      }
    }
    return 0;
  }

  /** Returns this lineage without the branches that start after {@code lastIndex}. */
  Lineage limitTo(long lastIndex) {
    return new Lineage(branches.subList(0, branches.indexOf(findBranch(lastIndex)) + 1));
  }

  static Lineage fromRecord(LineageRecord record) {
    List<Branch> branches =
        record.getBranchesList().stream()
            .map(item -> new Branch(item.getGeneration(), item.getHistoryId(), item.getBaseIndex()))
            .toList();
    if (!isOrdered(branches)) {
      throw new MalformedDataException(describeDisorder(branches));
    }
    return new Lineage(branches);
  }

  LineageRecord toRecord() {
    LineageRecord.Builder record = LineageRecord.newBuilder();
    for (Branch branch : branches) {
      record.addBranches(
          BranchRecord.newBuilder()
              .setGeneration(branch.generation())
              .setHistoryId(branch.historyId())
              .setBaseIndex(branch.baseIndex()));
    }
    return record.build();
  }

  private static boolean isOrdered(List<Branch> branches) {
    Branch previous = new Branch(-1, 0, -1);
    for (Branch branch : branches) {
      if (branch.generation() <= previous.generation()
          || branch.baseIndex() <= previous.baseIndex()) {
        return false;
      }
      previous = branch;
    }
    return !branches.isEmpty();
  }

  private static String describeDisorder(List<Branch> branches) {
    return "branches are " + branches + ", expected growing generations and base indexes";
  }
}
