package dev.unpick.model.attach;

/** A database's row, by the id of its {@link Shape} and its key. */
public record RowName(long table, String key) {}
