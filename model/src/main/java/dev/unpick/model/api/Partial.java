package dev.unpick.model.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * What a listing found although some groups were silent. It comes inside a refusal, so that nobody
 * can take it for the whole.
 *
 * @param missing the names of those groups
 * @param known the usual answer, as if they held nothing
 */
public record Partial(List<String> missing, JsonNode known) {}
