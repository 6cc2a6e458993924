package io.oxbow.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.write.Role;
import io.oxbow.server.witness.WitnessService;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Routes a request, authenticates it, applies the in-flight and rate limits, and serves it. */
final class RequestDispatcher {
  private final ApiContext api;
  private final Authenticator authenticator;
  private final HttpBudgets budgets;
  private final RequestCounters counters;
  private final PageScheduler pages;
  private final WriteEndpoints writes;
  private final SignedWriteEndpoints signedWrites;
  private final SessionEndpoints sessions;
  private final RecordEndpoints records;
  private final LogEndpoint writeLog;
  private final WatchEndpoint watches;
  private final CopyEndpoint copies;
  private final ExceptionEndpoints exceptions;
  private final OperatorEndpoints operators;
  private final StaticFiles staticFiles;
  private int unacknowledgedRequestCount;

  /** Set once the node is stopping. */
  private @Nullable Runnable onDrained;

  RequestDispatcher(HttpContext context) {
    api = context.api();
    authenticator = context.authenticator();
    budgets = context.budgets();
    counters = context.counters();
    pages = new PageScheduler(api.threads().getMainLoop(), System::nanoTime);
    PageEncoder encoder =
        new PageEncoder(
            api.threads().getMainLoop(), api.threads().createWorkerPool("page-encoder", 1));
    writes = new WriteEndpoints(api, new KnownCredentials(api, authenticator), encoder);
    signedWrites = new SignedWriteEndpoints(api);
    sessions = new SessionEndpoints(api, authenticator, encoder);
    records = new RecordEndpoints(context, pages, encoder);
    writeLog = new LogEndpoint(api, authenticator, encoder);
    watches = new WatchEndpoint(api, authenticator, encoder);
    copies = new CopyEndpoint(api, encoder);
    exceptions = new ExceptionEndpoints(api, encoder);
    operators = new OperatorEndpoints(api, authenticator);
    staticFiles = new StaticFiles(api);
  }

  void dispatchRequest(Exchange exchange) {
    exchange.runStep(() -> routeRequest(exchange));
  }

  void drainRequests(Runnable callback) {
    onDrained = callback;
    if (unacknowledgedRequestCount == 0) {
      callback.run();
    }
  }

  private void routeRequest(Exchange exchange) {
    exchange.getToken().readHeaders(exchange.getRequest().head());
    HttpRequest head = exchange.getRequest().head();
    Refusal refusal = exchange.getRequest().refusal();
    if (refusal != null) {
      exchange.sendProblem(refusal);
      return;
    }
    if (head.method().equals(HttpMethod.OPTIONS)) {
      sendPreflightResponse(exchange);
      return;
    }
    String uri = head.uri();
    int queryStart = uri.indexOf('?');
    Route.Match match = matchRoute(exchange, queryStart < 0 ? uri : uri.substring(0, queryStart));
    Route route = match.route();
    counters.countRequest(route);
    Role role = route.requiredRole;
    // A node without TLS listens on loopback only. With TLS, a loopback client may be a proxy.
    if (role == null || (route == Route.GET_METRICS && api.tls() == null)) {
      exchange.setParameters(match.pathParameters(), QueryParameters.EMPTY);
      serveRequest(exchange, route);
      return;
    }
    ClientConnection connection = exchange.getConnection();
    Runnable serveAuthenticated =
        () -> {
          if (!connection.tryAssignPrincipal(exchange.getCaller().principal())) {
            throw createOverloaded("http.max_connections", api.settings().maxConnections());
          }
          checkRole(exchange.getIdentity(), route, role);
          exchange.setParameters(
              match.pathParameters(),
              queryStart < 0
                  ? QueryParameters.EMPTY
                  : QueryParameters.parse(uri.substring(queryStart + 1), route.queryParameters));
          admitRequest(exchange, route);
          if (isPageRequest(exchange, route)) {
            pages.schedulePage(
                exchange.getCaller().principal(),
                () -> exchange.runStep(() -> serveRequest(exchange, route)));
          } else {
            serveRequest(exchange, route);
          }
        };
    authenticator.authenticate(
        head,
        connection.getRemoteHost(),
        identity -> {
          exchange.setIdentity(identity);
          exchange.runStep(serveAuthenticated);
        },
        exchange::sendProblem);
  }

  private void admitRequest(Exchange exchange, Route route) {
    long startNanos = System.nanoTime();
    if (!exchange.getIdentity().rateLimiter().tryAcquire(startNanos)) {
      throw createOverloaded(
          "the principal exceeds " + api.settings().principalRequestsPerSecond() + " requests/s");
    }
    // An invalid wait_ms throws, which must precede the lease.
    boolean awaitsAcknowledgement =
        (route == Route.SUBMIT_WRITE || route == Route.SUBMIT_BATCH)
            && exchange.getQuery().getWaitMillis() == 0;
    // A page that could not be sent is not read.
    if (isPageRequest(exchange, route)
        && !exchange.tryReserveResponse(CommittedReads.MAX_PAGE_BYTES)) {
      throw createOverloaded("http.max_response_bytes", api.settings().maxResponseBytes());
    }
    FairBudget.Lease lease = budgets.requests.createLease(exchange.getCaller().principal(), null);
    // An operator needs the status most when the node is overloaded.
    if (!lease.tryGrow(1) && route != Route.GET_STATUS) {
      throw createOverloaded("http.max_in_flight_requests", api.settings().maxInFlightRequests());
    }
    if (!awaitsAcknowledgement) {
      exchange.setOnFinish(lease::release);
      return;
    }
    unacknowledgedRequestCount++;
    exchange.setOnFinish(
        () -> {
          lease.release();
          operators.recordAcknowledgement(startNanos);
          if (--unacknowledgedRequestCount == 0 && onDrained != null) {
            onDrained.run();
          }
        });
  }

  private void serveRequest(Exchange exchange, Route route) {
    if (onDrained != null) {
      throw new ProblemException(ErrorCode.NOT_READY, null, "this node is stopping");
    }
    if (api.self().isWitness() && !route.isServedByWitness()) {
      exchange.sendProblem(WitnessService.NO_RECORDS);
      return;
    }
    if (route == Route.LIST_CHANGES
        || route == Route.LIST_EXCEPTIONS
        || route == Route.LIST_EXCEPTION_GROUPS) {
      exchange.getForkGuard().requireCursor(exchange.getQuery().getAfter());
    } else if (route == Route.GET_RECORD
        || route == Route.SCAN_RECORDS
        || route == Route.LIST_PARTITIONS
        || route == Route.LOOK_UP_RECORDS) {
      exchange.getForkGuard().requireReadGuarantees(ForkGuard.Requirement.BEFORE_AND_AFTER_SERVING);
    }
    if (route.readsView() && !RecordEndpoints.continuesFleetRead(exchange, route)) {
      exchange.getToken().markViewRead();
    }
    switch (route) {
      case SUBMIT_WRITE -> writes.submitWrite(exchange);
      case DRY_RUN_WRITE -> writes.dryRunWrite(exchange);
      case SUBMIT_BATCH -> writes.submitBatch(exchange);
      case DELIVER_WRITES -> signedWrites.deliverWrites(exchange);
      case CERTIFY_KEY -> signedWrites.certifyKey(exchange);
      case CLEAR_EXCEPTION -> exceptions.clearException(exchange);
      case GET_WRITE -> sessions.getWrite(exchange);
      case GET_SESSION -> sessions.getSession(exchange);
      case LIST_VERDICTS -> sessions.listVerdicts(exchange);
      case GET_RECORD -> records.getRecord(exchange);
      case SCAN_RECORDS -> records.scanRecords(exchange);
      case LOOK_UP_RECORDS -> records.lookUpRecords(exchange);
      case LIST_PARTITIONS -> records.listPartitions(exchange);
      case LIST_CHANGES -> records.listChanges(exchange);
      case WATCH_RECORDS -> watches.watchRecords(exchange);
      case COPY_RECORDS -> copies.copyRecords(exchange);
      case READ_LOG -> writeLog.readLog(exchange);
      case READ_HISTORY -> writeLog.readHistory(exchange);
      case LIST_EXCEPTIONS -> exceptions.listExceptions(exchange);
      case LIST_EXCEPTION_GROUPS -> exceptions.listGroups(exchange);
      case RESOLVE_EXCEPTIONS -> exceptions.resolveExceptions(exchange);
      case REOPEN_EXCEPTIONS -> exceptions.reopenExceptions(exchange);
      case RETRY_EXCEPTION -> exceptions.retryException(exchange);
      case LIST_DEVICES -> operators.listDevices(exchange);
      case GET_STATUS -> operators.getStatus(exchange);
      case RUN_ADMIN_COMMAND -> operators.runAdminCommand(exchange);
      case GET_READINESS -> operators.getReadiness(exchange);
      case GET_METRICS -> operators.getMetrics(exchange);
      case GET_OPENAPI -> staticFiles.sendOpenApi(exchange);
      case GET_DASHBOARD -> staticFiles.sendDashboardFile(exchange, "index.html");
      case GET_DASHBOARD_ASSET ->
          staticFiles.sendDashboardFile(exchange, exchange.getPathParameter(0));
    }
  }

  private static Route.Match matchRoute(Exchange exchange, String path) {
    try {
      return Route.matchRequest(exchange.getRequest().head().method().name(), path);
    } catch (ProblemException e) {
      if (e.getRefusal().code() == ErrorCode.METHOD_NOT_ALLOWED) {
        exchange.setResponseHeader(HttpHeaderNames.ALLOW, Route.findAllowedMethod(path));
      }
      throw e;
    }
  }

  private static void checkRole(Authenticator.Identity identity, Route route, Role role) {
    if (!identity.caller().role().includes(role)) {
      String roleName = role.name().toLowerCase(Locale.ROOT);
      throw new ProblemException(
          ErrorCode.FORBIDDEN, null, route.template + " needs the " + roleName + " role");
    }
  }

  /** A request that waits reserves nothing meanwhile. Its page is charged when it is sent. */
  private static boolean isPageRequest(Exchange exchange, Route route) {
    return route == Route.DRY_RUN_WRITE
        || (route == Route.GET_RECORD && RecordEndpoints.isFleetRead(exchange))
        || route == Route.SCAN_RECORDS
        || route == Route.LOOK_UP_RECORDS
        || route == Route.LIST_DEVICES
        || route == Route.LIST_EXCEPTIONS
        || route == Route.LIST_EXCEPTION_GROUPS
        || (route == Route.LIST_CHANGES && exchange.getQuery().getWaitMillis() == 0);
  }

  private static ProblemException createOverloaded(String setting, long limit) {
    return createOverloaded(HttpBudgets.createRefusal(setting, limit).message());
  }

  private static ProblemException createOverloaded(String message) {
    return new ProblemException(ErrorCode.OVERLOADED, null, message);
  }

  private static void sendPreflightResponse(Exchange exchange) {
    exchange.setResponseHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE");
    exchange.setResponseHeader(
        HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
        "Authorization, Content-Type, Last-Event-ID, " + Protocol.SESSION_TOKEN_HEADER);
    exchange.setResponseHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "86400");
    exchange.sendResponse(HttpResponseStatus.NO_CONTENT, null, Unpooled.EMPTY_BUFFER);
  }
}
