package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.hints.HintAssumptions;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Derives another member's hint a second time, from its block and its {@link HintInputs}. It reads
 * no record, so a member that lags can do so too. Thread-safe.
 */
public final class HintReplay {
  private final CommitState state;
  private final Deque<WriteExecutor> idleExecutors = new ConcurrentLinkedDeque<>();

  public HintReplay(CommitState state) {
    this.state = state;
  }

  /** Returns whether {@code block} gives {@code expectedBody} on {@code encodedInputs}. */
  public boolean reproducesBody(
      Command.Section block,
      byte[] encodedInputs,
      Catalog catalog,
      HintAssumptions assumptions,
      byte[] expectedBody) {
    WriteExecutor executor =
        Objects.requireNonNullElseGet(idleExecutors.poll(), WriteExecutor::createForCommitGroup);
    try {
      HintInputs inputs = new HintInputs(encodedInputs);
      // The preparer's budget has already limited the executed writes.
      Command command =
          new Command(
              /* timeMillis= */ 0,
              Integer.MAX_VALUE,
              List.of(block),
              Command.selectFormatVersion(catalog));
      MemoryBudget budget = new MemoryBudget(command.memoryBytes(), command.memoryBytes());
      CommandJob job = new CommandJob(state, command, List.of(inputs), budget, executor);
      if (!(job.getDecodedSection(0) instanceof DecodedSection.Upload upload)) {
        return false;
      }
      runWrites(job, upload, inputs, catalog);
      HintEncoder encoder = HintEncoder.createEncoder(job, state, catalog, block, inputs);
      idleExecutors.push(executor);
      ByteWriter body = encoder == null ? null : encoder.buildBody(assumptions);
      return body != null
          && Arrays.equals(
              body.getBuffer(), 0, body.getLength(), expectedBody, 0, expectedBody.length);
    } catch (MalformedDataException _) {
      // The executions have accessed other keys than the preparer's did.
      return false;
    }
  }

  private static void runWrites(
      CommandJob job, DecodedSection.Upload upload, HintInputs inputs, Catalog catalog) {
    job.getRecords().startPass();
    int index = 0;
    for (DecodedSection.StampedWrites entry : upload.entries()) {
      for (PendingWrite pending : entry.writes()) {
        if (inputs.isExecuted(index)) {
          inputs.writeRuleValues(index, job.getRecords());
          long csn = index + 1L;
          Execution execution =
              job.getRunner().run(pending, catalog, upload.source().replicaSet(), csn);
          pending.changesCatalog = !catalog.withEffects(execution, csn).equals(catalog);
        }
        index++;
      }
    }
  }
}
