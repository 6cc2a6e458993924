package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The built-in procedure {@code override_owner}, with which an admin at headquarters runs a call
 * that writes owned partitions. Each owner gets the write as an exception.
 */
public final class OverrideOwner extends BuiltInProcedure {
  public static final String NAME = "override_owner";

  OverrideOwner() {
    super(NAME, Role.ADMIN, "{\"procedure\": \"name\", \"args\": \"object\"}");
  }

  @Override
  void checkArguments(Catalog catalog, Write write) {
    if (!write.getSite().equals(Catalog.HEADQUARTERS)) {
      throw InvalidFieldException.createForbidden("procedure", "must be sent to a commit node");
    }
  }

  @Override
  public @Nullable NestedCall findNestedCall(Catalog catalog, Write write, RecordReader reader) {
    String principal = write.getSessionKey().getPrincipal();
    Write call =
        NestedCall.createWrite(
            catalog,
            write,
            NestedCall.getId(write),
            new Caller(principal, write.getCredentialId(), write.getRole(), Catalog.HEADQUARTERS),
            decodeArguments(write).getField("procedure").getString(),
            Objects.requireNonNull(MapValues.splitMap(write.getArgs()).get("args")));
    return call == null
        ? null
        : new NestedCall(
            call,
            /* rights= */ null,
            /* overridesOwners= */ true,
            /* isScheduled= */ false,
            each -> addCauses(catalog, principal, each));
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    throw new InvalidFieldException(
        "args.procedure", "must be a registered procedure or put_records");
  }

  static Execution addCauses(Catalog catalog, String principal, Execution execution) {
    Map<String, ExceptionCause> causesByOwner = new TreeMap<>();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      String partition = execution.getEffectKey(index).getPartition();
      String owner = catalog.getOwners().findOwner(partition);
      if (owner != null && !causesByOwner.containsKey(owner)) {
        String message =
            "%s at headquarters changed partition %s, which %s owns"
                .formatted(principal, partition, owner);
        causesByOwner.put(
            owner,
            ExceptionCause.create("owner_overridden", message, Map.of("partition", partition))
                .withReplicaSet(owner));
      }
    }
    return execution.withCauses(List.copyOf(causesByOwner.values()));
  }
}
