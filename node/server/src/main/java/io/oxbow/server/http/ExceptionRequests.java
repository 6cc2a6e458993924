package io.oxbow.server.http;

import static io.oxbow.server.http.ProblemException.createInvalid;
import static io.oxbow.server.http.ProblemException.quoteText;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.server.exceptions.ExceptionCriteria;
import io.oxbow.server.exceptions.ExceptionQuery;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the requests of {@link ExceptionEndpoints}, or throws {@link ProblemException}. */
final class ExceptionRequests {
  static final String ALL_SITES = "*";

  /** A request's body, whose fields are optional. */
  record Body(
      @Nullable NavigableSet<Long> csns,
      String note,
      boolean restore,
      @Nullable UUID retryId,
      @Nullable UUID requestId) {}

  private final ApiContext api;

  ExceptionRequests(ApiContext api) {
    this.api = api;
  }

  ExceptionQuery createQuery(Exchange exchange, ExceptionCriteria filter) {
    // As in the write log, a reader sees every write and a scanner no other principal's.
    if (exchange.getCaller().role() == Role.SCANNER) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN, null, "/v1/exceptions needs the reader or supervisor role");
    }
    return new ExceptionQuery(
        listReplicaSets(exchange.getQuery().getText("site")),
        filter,
        exchange.getCaller(),
        api.service().getCatalog());
  }

  /** Returns the sets that {@code name} selects: null for the node's own, or a site or a set. */
  List<String> listReplicaSets(@Nullable String name) {
    Catalog catalog = api.service().getCatalog();
    boolean isAll = ALL_SITES.equals(name);
    if (isAll && api.self().isCommitNode()) {
      return Stream.concat(Stream.of(Catalog.HEADQUARTERS), catalog.listReplicaSets().stream())
          .distinct()
          .toList();
    }
    String selected = name == null || isAll ? api.self().site() : name;
    SiteRecord site = catalog.getSite(selected);
    site = site == null ? catalog.getRetiredSite(selected) : site;
    if (site != null) {
      return List.of(site.replicaSet());
    }
    if (selected.equals(api.self().site())
        || selected.equals(Catalog.HEADQUARTERS)
        || !catalog.getReplicaSetMembers(selected).isEmpty()
        || catalog.isReplicaSetRetired(selected)) {
      return List.of(selected);
    }
    throw new ProblemException(
        ErrorCode.NOT_FOUND, "site", "no site or replica set is named " + quoteText(selected));
  }

  static ExceptionCriteria.State parseState(QueryParameters query) {
    return switch (query.getText("state")) {
      case null -> ExceptionCriteria.State.OPEN;
      case "open" -> ExceptionCriteria.State.OPEN;
      case "resolved" -> ExceptionCriteria.State.RESOLVED;
      case "all" -> ExceptionCriteria.State.ALL;
      default -> throw createInvalid("state", "state must be open, resolved or all");
    };
  }

  static ExceptionCriteria parseFilter(QueryParameters query, ExceptionCriteria.State state) {
    return new ExceptionCriteria(
        state,
        query.getLong("through", Long.MAX_VALUE, 0, Long.MAX_VALUE),
        parseHash(query, "group"),
        query.getText("code"),
        query.getText("procedure"),
        query.getText("principal"),
        query.getText("search"));
  }

  static @Nullable Long parseHash(QueryParameters query, String name) {
    String text = query.getText(name);
    if (text != null && !text.matches("[0-9a-f]{16}")) {
      throw createInvalid(name, name + " must have the 16 hexadecimal digits that a list gave");
    }
    return text == null ? null : HexFormat.fromHexDigitsToLong(text);
  }

  static long parseCsn(Exchange exchange) {
    return QueryParameters.parseLong(exchange.getPathParameter(0), "csn", 1, Long.MAX_VALUE);
  }

  static Body parseBody(Exchange exchange, String... fieldNames) {
    if (exchange.getRequest().bodyLength() == 0) {
      return new Body(null, "", false, null, null);
    }
    try {
      ValueNode body = ValueNode.decode("body", RequestJson.readBody(exchange, Values::readJson));
      body.checkFieldNames(fieldNames);
      ValueNode noteField = body.getField("note");
      String note = noteField.withDefault("").getString();
      if (note.getBytes(StandardCharsets.UTF_8).length > ExceptionRetry.MAX_NOTE_BYTES) {
        throw noteField.createError(
            "must have at most " + ExceptionRetry.MAX_NOTE_BYTES + " bytes");
      }
      boolean restore = body.getField("restore").withDefault(false).getBoolean();
      UUID requestId = parseId(body.getField("request_id"));
      ValueNode csnsField = body.getField("csns");
      if (!csnsField.isPresent()) {
        return new Body(null, note, restore, parseId(body.getField("retry_id")), requestId);
      }
      NavigableSet<Long> csns = new TreeSet<>();
      csnsField.getElements().forEach(csn -> csns.add(csn.getLong(1, Long.MAX_VALUE)));
      if (csns.isEmpty()) {
        throw csnsField.createError("must not be empty");
      }
      return new Body(csns, note, restore, null, requestId);
    } catch (InvalidFieldException e) {
      throw createInvalid(e.getPath(), Objects.requireNonNull(e.getMessage()));
    }
  }

  private static @Nullable UUID parseId(ValueNode field) {
    if (!field.isPresent()) {
      return null;
    }
    String digits = field.getString();
    if (!digits.matches("[0-9a-f]{32}")) {
      throw field.createError("must be 32 lower-case hexadecimal digits");
    }
    return new UUID(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }
}
