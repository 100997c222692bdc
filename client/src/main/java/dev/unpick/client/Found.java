package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** A read. The fields are null if the row does not exist, and the receipt covers that too. */
public record Found(@Nullable ObjectNode fields, String receipt) {}
