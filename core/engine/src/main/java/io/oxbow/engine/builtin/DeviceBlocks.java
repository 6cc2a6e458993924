package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The credentials and principals that one site refuses on its supervisors' order.
 *
 * <p>They are one record in the replica set's partition, which ordinary writes change. The
 * tentative view therefore replicates a block within a disconnected site, and restores it after a
 * restart.
 */
public record DeviceBlocks(Set<String> credentialIds, Set<String> principals) {
  public static final DeviceBlocks NONE = new DeviceBlocks(Set.of(), Set.of());

  private static final String KEY_PREFIX = "blocks/";
  private static final int MAX_BLOCK_COUNT = 1000;

  public static RecordKey createKey(SiteRecord site) {
    return RecordKey.of(Catalog.getSetPartition(site.replicaSet()), KEY_PREFIX + site.name());
  }

  /**
   * Returns whether {@code key}, which is in a replica set's partition, is that of a site's blocks.
   */
  public static boolean isBlocksKey(RecordKey key) {
    return key.getEncoded()[key.getPartitionLength() + 1] == KEY_PREFIX.charAt(0);
  }

  public static DeviceBlocks decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    ValueNode fields = ValueNode.decode("blocks", value);
    return new DeviceBlocks(
        decodeNames(fields.getField("credential_ids")), decodeNames(fields.getField("principals")));
  }

  /** No block applies to an admin, who can thus undo what a stolen supervisor's token did. */
  public boolean isBlocked(Caller caller) {
    return !caller.isAdmin()
        && (credentialIds.contains(caller.credentialId())
            || principals.contains(caller.principal()));
  }

  private byte[] encode() {
    return Values.fromJava(
        Map.of(
            "credential_ids",
            credentialIds.stream().sorted().toList(),
            "principals",
            principals.stream().sorted().toList()));
  }

  private static Set<String> decodeNames(ValueNode list) {
    return list.getElements().stream()
        .map(ValueNode::getString)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Adds a block to those of the accepting site, or removes one. */
  static final class SetBlock extends BuiltInProcedure {
    private final boolean isBlocking;

    SetBlock(String name, boolean isBlocking) {
      super(
          name,
          Role.SUPERVISOR,
          CredentialSelector.createParametersJson(
              isBlocking ? CredentialSelector.FORCE_PARAMETER_JSON : ""));
      this.isBlocking = isBlocking;
    }

    @Override
    boolean needsKnownCredential() {
      return isBlocking;
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      ValueNode arguments = decodeArguments(write);
      CredentialSelector selector = CredentialSelector.fromArguments(arguments);
      if (catalog.getAcceptingSite(write) == null) {
        throw InvalidFieldException.createForbidden(
            "procedure", "must be sent to a site node; headquarters uses revoke");
      }
      if (isBlocking && !write.isAdmin() && selector.matches(write)) {
        throw arguments.createError("must not name the caller, who could not undo the block");
      }
      if (selector.isPrincipal() && selector.name().startsWith(Catalog.NODE_PRINCIPAL_PREFIX)) {
        throw arguments.createError("must not name a node, to which only revoke applies");
      }
    }

    @Override
    public boolean canExecuteAtSite(Write write, RecordReader reader) {
      return true;
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      CredentialSelector selector = CredentialSelector.fromArguments(decodeArguments(write));
      RecordKey key = createKey(Objects.requireNonNull(catalog.getAcceptingSite(write)));
      DeviceBlocks previous = decode(reader.read(key));
      DeviceBlocks next =
          new DeviceBlocks(
              new TreeSet<>(previous.credentialIds), new TreeSet<>(previous.principals));
      Set<String> names = selector.isPrincipal() ? next.principals : next.credentialIds;
      if (isBlocking) {
        names.add(selector.name());
      } else if (!names.remove(selector.name())) {
        return Execution.createConflict(
            "not_blocked",
            "'" + selector.name() + "' is not blocked at site '" + write.getSite() + "'",
            Map.of());
      }
      if (next.credentialIds.size() + next.principals.size() > MAX_BLOCK_COUNT) {
        throw AbortException.createLimitExceeded("the site's block count", MAX_BLOCK_COUNT);
      }
      return Execution.createApplied(null, key, next.encode());
    }
  }
}
