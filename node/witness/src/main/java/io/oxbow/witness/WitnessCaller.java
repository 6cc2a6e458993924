package io.oxbow.witness;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.witness.wire.Reply;
import io.oxbow.witness.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Matches a client's requests to one witness with their replies. Owned by the client's loop. */
final class WitnessCaller implements WitnessLink.Handler {
  private final String name;
  private final WitnessLink link;
  private final Predicate<String> isCredentialRevoked;
  private final Runnable onOpen;
  private final Map<Long, Consumer<@Nullable Reply>> callbacksById = new LinkedHashMap<>();
  private @Nullable String lastCredentialId;

  WitnessCaller(
      Environment environment,
      EventLoop loop,
      String name,
      Predicate<String> isCredentialRevoked,
      Runnable onOpen) {
    this.name = name;
    this.isCredentialRevoked = isCredentialRevoked;
    this.link = new WitnessLink(environment, loop, name, this);
    this.onOpen = onOpen;
  }

  String getName() {
    return name;
  }

  WitnessLink getLink() {
    return link;
  }

  /** Returns whether the certificate that the witness last presented is revoked. */
  boolean hasRevokedCredential() {
    return lastCredentialId != null && isCredentialRevoked.test(lastCredentialId);
  }

  /** The link must be open. {@code onReply} gets null if it closes first. */
  void call(Request.Builder request, Consumer<@Nullable Reply> onReply) {
    callbacksById.put(link.send(request), onReply);
  }

  @Override
  public boolean acceptsCredential(String credentialId) {
    lastCredentialId = credentialId;
    return !hasRevokedCredential();
  }

  @Override
  public void onOpen() {
    onOpen.run();
  }

  @Override
  public void onReply(Reply reply) {
    if (reply.hasStatus()) {
      var _ = HeldLog.listLogs(reply.getStatus());
    }
    Consumer<@Nullable Reply> callback = callbacksById.remove(reply.getRequestId());
    if (callback != null) {
      callback.accept(reply);
    }
  }

  @Override
  public void onClose() {
    List<Consumer<@Nullable Reply>> callbacks = new ArrayList<>(callbacksById.values());
    callbacksById.clear();
    callbacks.forEach(callback -> callback.accept(null));
  }
}
