package io.oxbow.client;

import io.oxbow.client.http.HttpCall;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Selects exceptions. It is immutable, and a null argument removes that condition. */
public final class ExceptionFilter {
  /** All exceptions of the node's own replica set. */
  public static final ExceptionFilter NONE = new ExceptionFilter(Collections.emptyMap());

  /** Which entries a list shows. */
  public enum State {
    OPEN,
    RESOLVED,
    ALL;

    String toParameter() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Map<String, @Nullable Object> parameters;

  private ExceptionFilter(Map<String, @Nullable Object> parameters) {
    this.parameters = parameters;
  }

  /** At a commit node, selects a site's list, or every list for {@code "*"}. */
  public ExceptionFilter withSite(@Nullable String site) {
    return withParameter("site", site);
  }

  public ExceptionFilter withGroup(@Nullable String groupId) {
    return withParameter("group", groupId);
  }

  /** Leaves out later CSNs, such as those that arrived after the user saw the list. */
  public ExceptionFilter withLastCsn(@Nullable Long csn) {
    return withParameter("through", csn);
  }

  /** Makes resolving or reopening fail unless the matches have the digest that a list gave. */
  public ExceptionFilter withDigest(@Nullable String digest) {
    return withParameter("digest", digest);
  }

  public ExceptionFilter withCode(@Nullable String code) {
    return withParameter("code", code);
  }

  public ExceptionFilter withProcedure(@Nullable String procedure) {
    return withParameter("procedure", procedure);
  }

  public ExceptionFilter withPrincipal(@Nullable String principal) {
    return withParameter("principal", principal);
  }

  /**
   * Requires {@code text}, in any case, in the procedure, arguments, verdict, principal or note.
   */
  public ExceptionFilter withSearch(@Nullable String text) {
    return withParameter("search", text);
  }

  boolean hasDigest() {
    return parameters.get("digest") != null;
  }

  <T> HttpCall<T> addTo(HttpCall<T> call) {
    HttpCall<T> filtered = call;
    for (Map.Entry<String, @Nullable Object> parameter : parameters.entrySet()) {
      filtered = filtered.withParameter(parameter.getKey(), parameter.getValue());
    }
    return filtered;
  }

  private ExceptionFilter withParameter(String name, @Nullable Object value) {
    Map<String, @Nullable Object> extended = new TreeMap<>(parameters);
    extended.put(name, value);
    return new ExceptionFilter(extended);
  }
}
