package io.oxbow.server.http;

/** What all connections of one server share. */
record HttpContext(
    ApiContext api, Authenticator authenticator, HttpBudgets budgets, RequestCounters counters) {}
