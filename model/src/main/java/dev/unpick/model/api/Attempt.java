package dev.unpick.model.api;

/** One committed try at an outside effect, for a connector to carry out. */
public record Attempt(String key) {}
