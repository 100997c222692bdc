package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.replica.Groups;
import java.util.List;
import java.util.TreeMap;

/** The endpoints of an attached database's adapter and installer. */
record AttachRoutes(Catalog catalog, Groups groups, Credentials credentials) {
  void mount(Routes routes) {
    routes.post("/v1/attached/:service", Permission.OPERATE, this::sync);
    routes.get("/v1/attached/:service", Permission.OPERATE, this::callees);
  }

  private Deployment attached(Exchange exchange) {
    String name = exchange.path("service");
    return catalog
        .find(name)
        .filter(found -> Attached.is(found.service()))
        .orElseThrow(
            () ->
                new RefusedException(
                    Problem.NOT_FOUND,
                    "The cluster file's services lack {name: %.63s, attached: true}"
                        .formatted(name)));
  }

  private Sending.Callees callees(Exchange exchange) {
    return Schemas.callees(catalog, attached(exchange));
  }

  private Synced sync(Exchange exchange) {
    Deployment service = attached(exchange);
    Sync sync = exchange.body(Sync.class);
    var receipts = new TreeMap<Long, List<Receipt>>();
    for (Sync.Entry entry : sync.entries()) {
      if (!entry.principal().isEmpty()) {
        Identity.checkPrincipal(entry.principal());
      }
      if (!entry.receipts().isEmpty()) {
        receipts.put(entry.number(), entry.receipts().stream().map(this::receipt).toList());
      }
    }
    sync.outcomes().forEach(outcome -> EffectId.parse(outcome.effect()));
    var report = new Command.Report(exchange.identity().caller(), sync, receipts);
    Reply reply = groups.execute(service.firstPartition(), List.of(report)).join().getFirst();
    if (reply instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return ((Reply.Reported) reply).state();
  }

  /** Its transaction has happened, whatever it cited. */
  private Receipt receipt(String signed) {
    try {
      return credentials.receipts().verify(signed);
    } catch (RefusedException | IllegalArgumentException _) {
      return Receipt.UNVERIFIED;
    }
  }
}
