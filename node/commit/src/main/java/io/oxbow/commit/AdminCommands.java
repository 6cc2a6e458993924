package io.oxbow.commit;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.execution.pipeline.ExecutionPipeline;
import io.oxbow.commit.requests.CommitReads;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.TransferControl;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The operator's commands to a running member. Owned by the main loop. */
final class AdminCommands {
  /** Deleted after each backup and at each start, so no operator's target may have its name. */
  private static final String CHECKPOINT_DIRECTORY = "oxbow.checkpoint";

  /** Lets the refusal of a backup reach the operator before the damaged node stops. */
  private static final long STOP_DELAY_MILLIS = 1000;

  private final Environment environment;
  private final Disk disk;

  private final ExecutionPipeline pipeline;
  private final CommitReads reads;
  private final ReplicatedLog log;
  private final RevertCommands reverts;
  private final TransferControl transfers;
  private final Executor backupLoop;
  private boolean backupRunning;

  AdminCommands(
      Environment environment,
      Disk disk,
      ExecutionPipeline pipeline,
      CommitReads reads,
      ReplicatedLog log,
      RevertCommands reverts,
      TransferControl transfers) {
    this.transfers = transfers;
    this.reverts = reverts;
    this.environment = environment;
    this.disk = disk;

    this.pipeline = pipeline;
    this.reads = reads;
    this.log = log;
    backupLoop = environment.createLoop("commit-backup");
    disk.delete(CHECKPOINT_DIRECTORY);
  }

  void runCommand(
      String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder) {
    List<String> names =
        switch (command) {
          case "backup" ->
              arguments.containsKey("base") ? List.of("directory", "base") : List.of("directory");
          case "replace-member" -> List.of("old", "new");
          default -> List.of();
        };
    for (String name : names) {
      if (!(arguments.get(name) instanceof String text) || text.isEmpty()) {
        responder.refuse(
            new Refusal(ErrorCode.INVALID, name + " must be a non-empty string", name, 0));
        return;
      }
    }
    List<String> values = names.stream().map(name -> String.valueOf(arguments.get(name))).toList();
    switch (command) {
      case "backup" ->
          startBackup(values.getFirst(), values.size() > 1 ? values.get(1) : null, responder);
      case "replace-member" -> replaceMember(values.get(0), values.get(1), responder);
      case RevertCommands.PLAN_COMMAND -> respondWhenDone(reverts.planRevert(arguments), responder);
      case RevertCommands.APPLY_COMMAND ->
          respondWhenDone(reverts.applyRevert(arguments), responder);
      case "found-witnesses" ->
          respondWhenDone(log.foundWitnesses().thenApply(_ -> Map.of()), responder);
      case "suspend-protection" ->
          respondWhenDone(
              log.suspendProtection().thenApply(AdminCommands::describeSuspension), responder);
      case "override-restart-rule" ->
          respondWhenDone(log.overrideRestartRule().thenApply(_ -> Map.of()), responder);
      default ->
          responder.refuse(
              new Refusal(
                  ErrorCode.NOT_FOUND,
                  "unknown command "
                      + command
                      + "; expected backup, found-witnesses, plan-revert, apply-revert, replace-member,"
                      + " suspend-protection or override-restart-rule"));
    }
  }

  private static Map<String, Object> describeSuspension(boolean isReplicated) {
    return Map.of(
        "ends",
        "when two witnesses have caught up, or at "
            + (isReplicated
                ? "an override of the restart rule"
                : "the next election, since the upgrade is not finalized"));
  }

  /** A repetition of the latest replacement succeeds, with {@code changed} false. */
  private void replaceMember(
      String oldMember, String newMember, Responder<Map<String, Object>> responder) {
    boolean changed = log.getStatus().voters().contains(oldMember);
    respondWhenDone(
        log.replaceMember(oldMember, newMember)
            .thenApply(_ -> Map.of("changed", changed, "voters", log.getStatus().voters())),
        responder);
  }

  /** The backup includes every verdict that was reported before the command. */
  private void startBackup(
      String directory, @Nullable String base, Responder<Map<String, Object>> responder) {
    reads.readLatestCsn(
        new Responder<>() {
          @Override
          public void respond(Long csn, SessionToken token) {
            if (backupRunning) {
              refuse(new Refusal(ErrorCode.FAILED_PRECONDITION, "a backup is already running"));
              return;
            }
            backupRunning = true;
            respondWhenDone(
                pipeline
                    .createCheckpoint(CHECKPOINT_DIRECTORY, /* includesFeed= */ true)
                    .thenApplyAsync(
                        position -> copyCheckpoint(directory, base, position.csn()), backupLoop),
                responder);
          }

          @Override
          public void refuse(Refusal refusal) {
            responder.refuse(refusal);
          }
        });
  }

  /** An I/O error here may be the target directory's, so it fails the command and not the node. */
  private Map<String, Object> copyCheckpoint(String directory, @Nullable String base, long csn) {
    try {
      long copiedBytes =
          Backups.writeBackup(
              disk,
              CHECKPOINT_DIRECTORY,
              Path.of(directory),
              base == null ? null : Path.of(base),
              transfers);
      return Map.of("csn", csn, "copied_bytes", copiedBytes);
    } catch (DamagedDataException e) {
      environment.getMainLoop().schedule(STOP_DELAY_MILLIS, () -> environment.stopNode(e));
      throw e;
    } finally {
      disk.delete(CHECKPOINT_DIRECTORY);
      environment.getMainLoop().execute(() -> backupRunning = false);
    }
  }

  private void respondWhenDone(
      CompletableFuture<Map<String, Object>> future, Responder<Map<String, Object>> responder) {
    var _ =
        future.whenComplete(
            (result, failure) ->
                environment
                    .getMainLoop()
                    .execute(
                        () -> {
                          if (failure == null) {
                            responder.respond(result, SessionToken.EMPTY);
                          } else {
                            responder.refuse(createRefusal(failure));
                          }
                        }));
  }

  private static Refusal createRefusal(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return new Refusal(ErrorCode.FAILED_PRECONDITION, String.valueOf(cause.getMessage()));
  }
}
