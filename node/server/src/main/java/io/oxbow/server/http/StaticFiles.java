package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.oxbow.api.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Serves the dashboard and the OpenAPI file from the class path. */
final class StaticFiles {
  private static final String JAVASCRIPT = "text/javascript; charset=utf-8";
  private static final Map<String, String> DASHBOARD_CONTENT_TYPES =
      Map.of(
          "index.html", "text/html; charset=utf-8",
          "style.css", "text/css; charset=utf-8",
          "icon.svg", "image/svg+xml",
          "main.js", JAVASCRIPT,
          "elements.js", JAVASCRIPT,
          "exceptions.js", JAVASCRIPT,
          "fleet.js", JAVASCRIPT,
          "site.js", JAVASCRIPT);

  /** Trusted Types make the browser refuse any attempt to turn text into markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; connect-src 'self'";

  private final Map<String, byte[]> contentByResource = new HashMap<>();
  private final ApiContext api;

  StaticFiles(ApiContext api) {
    this.api = api;
  }

  void sendOpenApi(Exchange exchange) {
    exchange.sendBytes(HttpHeaderValues.APPLICATION_JSON, getContent("openapi.json"));
  }

  void sendDashboardFile(Exchange exchange, String name) {
    String contentType = DASHBOARD_CONTENT_TYPES.get(name);
    if (contentType == null) {
      throw new RefusedException(ErrorCode.NOT_FOUND, "path", "the dashboard has no such file");
    }
    // The fleet view reads the status of every member.
    String members =
        api.self().isCommitNode() ? " " + String.join(" ", api.getCommitUrls().values()) : "";
    exchange.setResponseHeader(
        HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY + members);
    exchange.setResponseHeader("x-content-type-options", "nosniff");
    exchange.sendBytes(contentType, getContent("dashboard/" + name));
  }

  private byte[] getContent(String resource) {
    return contentByResource.computeIfAbsent(resource, StaticFiles::readResource);
  }

  private static byte[] readResource(String resource) {
    try (InputStream input = StaticFiles.class.getResourceAsStream(resource)) {
      return Objects.requireNonNull(input, resource).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
