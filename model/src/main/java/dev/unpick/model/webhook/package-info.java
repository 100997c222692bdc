/** Webhooks, as the coordinator stores them. */
@NullMarked
package dev.unpick.model.webhook;

import org.jspecify.annotations.NullMarked;
