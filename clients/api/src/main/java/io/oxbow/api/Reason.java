package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** Why a write conflicts. */
public record Reason(String code, String message, @Nullable JsonNode details) {}
