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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the dashboard and the OpenAPI file from the class path. */
final class StaticFiles {
  private static final Pattern DASHBOARD_FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|svg|js)");
  private static final Map<String, String> CONTENT_TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "js", "text/javascript; charset=utf-8");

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
    Matcher matcher = DASHBOARD_FILE_NAME.matcher(name);
    if (!matcher.matches()) {
      throw createNotFoundException();
    }
    String contentType = Objects.requireNonNull(CONTENT_TYPES_BY_EXTENSION.get(matcher.group(1)));
    // The fleet view reads every member, and a site's view fails over to the site's other nodes.
    Map<String, String> urls = api.self().isCommitNode() ? api.getCommitUrls() : api.getSiteUrls();
    exchange.setResponseHeader(
        HttpHeaderNames.CONTENT_SECURITY_POLICY,
        (CONTENT_SECURITY_POLICY + " " + String.join(" ", urls.values())).strip());
    exchange.setResponseHeader("x-content-type-options", "nosniff");
    exchange.sendBytes(contentType, getContent("dashboard/" + name));
  }

  private byte[] getContent(String resource) {
    return contentByResource.computeIfAbsent(resource, StaticFiles::readResource);
  }

  private static ProblemException createNotFoundException() {
    return new ProblemException(ErrorCode.NOT_FOUND, "path", "the dashboard has no such file");
  }

  private static byte[] readResource(String resource) {
    try (InputStream input = StaticFiles.class.getResourceAsStream(resource)) {
      if (input == null) {
        throw createNotFoundException();
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
