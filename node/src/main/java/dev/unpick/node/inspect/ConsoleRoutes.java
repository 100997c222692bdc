package dev.unpick.node.inspect;

import dev.unpick.console.ConsoleFiles;
import dev.unpick.node.http.Routes;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;

/** Serves the console's files. */
final class ConsoleRoutes {
  private static final String HOME = "/console/";

  private ConsoleRoutes() {}

  static void mount(Routes routes) {
    routes.router().getWithRegex("/(console)?").handler(context -> context.redirect(HOME));
    routes.router().getWithRegex(HOME + "[^/]*").blockingHandler(ConsoleRoutes::serve, false);
  }

  private static void serve(RoutingContext context) {
    String name = context.normalizedPath().substring(HOME.length());
    ConsoleFiles.find(name.isEmpty() ? "index.html" : name)
        .ifPresentOrElse(
            file ->
                context
                    .response()
                    .putHeader(HttpHeaders.CONTENT_TYPE, file.contentType())
                    .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
                    .putHeader("Content-Security-Policy", ConsoleFiles.CONTENT_SECURITY_POLICY)
                    .putHeader("X-Content-Type-Options", "nosniff")
                    .putHeader("Referrer-Policy", "no-referrer")
                    .end(file.text()),
            context::next);
  }
}
