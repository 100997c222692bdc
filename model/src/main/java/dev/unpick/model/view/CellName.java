package dev.unpick.model.view;

import org.jspecify.annotations.Nullable;

/**
 * A cell by its names.
 *
 * @param field null for the whole row
 */
public record CellName(String service, String table, String key, @Nullable String field) {}
