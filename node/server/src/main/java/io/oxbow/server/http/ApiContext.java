package io.oxbow.server.http;

import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.Topology;
import io.oxbow.server.process.NodeMetrics;
import io.oxbow.server.process.NodeThreads;
import io.oxbow.server.security.TlsContexts;
import io.oxbow.server.security.TokenVerifier;
import io.oxbow.service.NodeService;
import io.oxbow.service.Responder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTP API is built on.
 *
 * @param adminCommands null on a site node
 * @param tls null for plaintext
 */
public record ApiContext(
    Topology.Node self,
    Supplier<Topology> topology,
    NodeService service,
    @Nullable AdminCommands adminCommands,
    Supplier<TokenVerifier> tokenVerifier,
    @Nullable Supplier<TlsContexts> tls,
    ServerSettings.Http settings,
    NodeThreads threads,
    NodeMetrics metrics) {

  /** Returns the base URL of each commit node, by name. */
  Map<String, String> getCommitUrls() {
    return selectUrls(Topology.Node::isCommitNode);
  }

  /** Returns the base URL of each witness, by name. */
  Map<String, String> getWitnessUrls() {
    return selectUrls(Topology.Node::isWitness);
  }

  /** Returns the base URL of each site node, by name. A site node gives only its own site's. */
  Map<String, String> getSiteUrls() {
    return selectUrls(
        node -> node.isSiteNode() && (self.isCommitNode() || node.site().equals(self.site())));
  }

  private Map<String, String> selectUrls(Predicate<Topology.Node> filter) {
    Map<String, String> urls = new LinkedHashMap<>();
    for (Topology.Node node : topology.get().nodes()) {
      if (filter.test(node)) {
        urls.put(node.name(), node.formatUrl(tls != null));
      }
    }
    return urls;
  }

  /** Runs an operator's command on the main loop. */
  public interface AdminCommands {
    void runAdminCommand(
        String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder);
  }
}
