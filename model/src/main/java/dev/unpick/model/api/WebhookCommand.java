package dev.unpick.model.api;

import dev.unpick.model.webhook.Subscription;
import dev.unpick.model.webhook.WebhookEndpoint;

/** A command for the coordinator's webhooks. Answered with {@link Reply.Subscriptions}. */
public sealed interface WebhookCommand extends Command {
  /** A repeat under the author's key gets the first one back, with its secret. */
  record AddWebhook(Control.Author author, WebhookEndpoint endpoint) implements WebhookCommand {}

  /** Answered with those that are left. */
  record RemoveWebhook(Control.Author author, String name) implements WebhookCommand {}

  /** Refused unless it is the next version of one that is there. */
  record SaveWebhook(Subscription next) implements WebhookCommand {}

  record ListWebhooks() implements WebhookCommand {}
}
