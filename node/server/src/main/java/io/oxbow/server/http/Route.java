package io.oxbow.server.http;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The API's operations. The OpenAPI file describes exactly these. */
enum Route {
  SUBMIT_WRITE("POST", "/v1/writes", Role.SCANNER, "wait_ms"),
  SUBMIT_BATCH("POST", "/v1/writes/batch", Role.SCANNER, "wait_ms", "validation_scope"),
  DELIVER_WRITES("POST", "/v1/writes/signed", Role.SCANNER),
  CERTIFY_KEY("POST", "/v1/signing-keys", Role.SCANNER),
  DRY_RUN_WRITE("POST", "/v1/writes/dry-run", Role.SCANNER),
  GET_RECORD("GET", "/v1/records/{partition}/{key}", Role.READER, "view", "after", "limit"),
  SCAN_RECORDS("GET", "/v1/records/{partition}", Role.READER, "prefix", "after", "limit", "view"),
  LOOK_UP_RECORDS(
      "GET",
      "/v1/indexes/{partition}/{name}",
      Role.READER,
      "equals",
      "from",
      "to",
      "after",
      "limit",
      "view"),
  LIST_PARTITIONS("GET", "/v1/partitions", Role.READER),
  WATCH_RECORDS("GET", "/v1/watch/{partition}", Role.READER, "prefix", "view", "after", "wait_ms"),
  COPY_RECORDS("GET", "/v1/copy/{partition}", Role.READER, "prefix", "after", "wait_ms"),
  GET_WRITE("GET", "/v1/writes/{session}/{sequence}", Role.READER, "wait_ms", "content_hash"),
  GET_SESSION("GET", "/v1/sessions/{session}", Role.READER),
  LIST_VERDICTS("GET", "/v1/sessions/{session}/verdicts", Role.READER, "after", "limit", "wait_ms"),
  LIST_CHANGES("GET", "/v1/changes", Role.READER, "partition", "after", "part", "limit", "wait_ms"),
  READ_LOG(
      "GET",
      "/v1/log",
      Role.READER,
      "after",
      "through",
      "limit",
      "wait_ms",
      "partition",
      "site",
      "principal"),
  READ_HISTORY("GET", "/v1/history/{partition}/{key}", Role.READER, "before", "limit", "args"),
  LIST_EXCEPTIONS(
      "GET", "/v1/exceptions", Role.READER, addExceptionFilters("state", "after", "limit")),
  LIST_EXCEPTION_GROUPS(
      "GET", "/v1/exceptions/groups", Role.READER, addExceptionFilters("state", "after", "limit")),
  RESOLVE_EXCEPTIONS(
      "POST", "/v1/exceptions/resolve", Role.SUPERVISOR, addExceptionFilters("digest", "wait_ms")),
  REOPEN_EXCEPTIONS(
      "POST", "/v1/exceptions/reopen", Role.SUPERVISOR, addExceptionFilters("digest", "wait_ms")),
  RETRY_EXCEPTION("POST", "/v1/exceptions/{csn}/retry", Role.SUPERVISOR, "wait_ms"),
  CLEAR_EXCEPTION("DELETE", "/v1/exceptions/{csn}", Role.SUPERVISOR, "wait_ms"),
  LIST_DEVICES("GET", "/v1/devices", Role.SUPERVISOR),
  GET_STATUS("GET", "/v1/status", Role.READER),
  RUN_ADMIN_COMMAND("POST", "/v1/admin/{command}", Role.ADMIN),
  GET_READINESS("GET", "/health/ready", null),
  GET_METRICS("GET", "/metrics", Role.READER),
  GET_OPENAPI("GET", "/openapi.json", null),
  GET_DASHBOARD("GET", "/", null),
  GET_DASHBOARD_ASSET("GET", "/dashboard/{asset}", null);

  /** The one path parameter that takes the rest of the path, slashes included. */
  private static final String KEY_PARAMETER = "{key}";

  private static final List<Route> ALL = List.of(values());

  final String method;
  final String template;

  /** Null if the route needs no token. */
  final @Nullable Role requiredRole;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  final List<String> queryParameters;

  /** A route, and its decoded path parameters in template order. */
  record Match(Route route, List<String> pathParameters) {}

  Route(String method, String template, @Nullable Role requiredRole, String... queryParameters) {
    this.method = method;
    this.template = template;
    this.requiredRole = requiredRole;
    this.queryParameters = List.of(queryParameters);
  }

  boolean isServedByWitness() {
    return requiredRole == null || this == GET_STATUS || this == GET_METRICS;
  }

  boolean readsView() {
    return switch (this) {
      case GET_RECORD,
          SCAN_RECORDS,
          LOOK_UP_RECORDS,
          WATCH_RECORDS,
          COPY_RECORDS,
          DRY_RUN_WRITE,
          LIST_EXCEPTIONS,
          LIST_EXCEPTION_GROUPS ->
          true;
      default -> false;
    };
  }

  private static String[] addExceptionFilters(String... parameters) {
    return Stream.concat(
            Stream.of("site", "through", "group", "code", "procedure", "principal", "search"),
            Stream.of(parameters))
        .toArray(String[]::new);
  }

  /** Finds the route of a request, or throws {@link ProblemException}. */
  static Match matchRequest(String method, String path) {
    Route otherMethodRoute = null;
    List<String> parameters = new ArrayList<>(2);
    for (Route route : ALL) {
      parameters.clear();
      if (route.matchPath(path, parameters)) {
        if (route.method.equals(method) || (method.equals("HEAD") && route.requiredRole == null)) {
          parameters.replaceAll(parameter -> QueryParameters.decodePercent(parameter, "path"));
          return new Match(route, parameters);
        }
        otherMethodRoute = route;
      }
    }
    if (otherMethodRoute != null) {
      throw new ProblemException(
          ErrorCode.METHOD_NOT_ALLOWED,
          null,
          otherMethodRoute.template + " takes only " + otherMethodRoute.method);
    }
    throw new ProblemException(
        ErrorCode.NOT_FOUND,
        "path",
        "no endpoint has the path " + ProblemException.quoteText(path));
  }

  /** Returns the method of the route with this {@code path}, for the {@code Allow} header. */
  static String findAllowedMethod(String path) {
    return ALL.stream()
        .filter(route -> route.matchPath(path, new ArrayList<>()))
        .map(route -> route.method)
        .findFirst()
        .orElse("");
  }

  private boolean matchPath(String path, List<String> parameters) {
    int pathIndex = 0;
    for (int index = 0; index < template.length(); index++) {
      if (pathIndex == path.length()) {
        return false;
      }
      if (template.charAt(index) != '{') {
        if (template.charAt(index) != path.charAt(pathIndex++)) {
          return false;
        }
        continue;
      }
      int slash = template.startsWith(KEY_PARAMETER, index) ? -1 : path.indexOf('/', pathIndex);
      int end = slash < 0 ? path.length() : slash;
      parameters.add(path.substring(pathIndex, end));
      pathIndex = end;
      index = template.indexOf('}', index);
    }
    return pathIndex == path.length();
  }
}
