package dev.unpick.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's log: one JSON object a line, so that no client's text can forge an entry. */
final class Logs {
  private static final int WAITING_LINES = 4096;

  /** A busy machine takes over a second for the first line, which loads the JSON library. */
  private static final Duration LAST_LINES = Duration.ofSeconds(8);

  private Logs() {}

  /** {@code UNPICK_LOG} sets the level. Libraries stay at warnings unless it is debug. */
  static void toStandardOutputAsJson() {
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
    encoder.setContext(context);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(new JsonLines());
    encoder.start();
    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.start();
    // The output may be on a disk that hangs, or a pipe that nobody reads. Lines are then dropped.
    var queue = new AsyncAppender();
    queue.setContext(context);
    queue.setName("log");
    queue.setQueueSize(WAITING_LINES);
    queue.setNeverBlock(true);
    queue.setMaxFlushTime((int) LAST_LINES.toMillis());
    queue.addAppender(appender);
    queue.start();
    Level level = Level.toLevel(System.getenv("UNPICK_LOG"), Level.INFO);
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
    context
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .setLevel(level.isGreaterOrEqual(Level.INFO) ? Level.WARN : Level.INFO);
    context.getLogger("dev.unpick").setLevel(level);
    // The MCP SDK warns of each mistake that it has already told its client about.
    context.getLogger("io.modelcontextprotocol").setLevel(Level.ERROR);
    // The Raft library warns of every refused vote. Replication logs what matters itself.
    context
        .getLogger("io.microraft")
        .setLevel(level.isGreaterOrEqual(Level.INFO) ? Level.ERROR : Level.INFO);
  }

  /** Gives the waiting lines time to be written. */
  static void end() {
    var stopping =
        Thread.ofPlatform()
            .daemon()
            .start(((LoggerContext) LoggerFactory.getILoggerFactory())::stop);
    try {
      stopping.join(LAST_LINES);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static final class JsonLines extends LayoutBase<ILoggingEvent> {
    @Override
    public String doLayout(ILoggingEvent event) {
      ObjectNode line =
          Json.MAPPER
              .createObjectNode()
              .put("time", event.getInstant().toString())
              .put("level", event.getLevel().toString())
              .put("message", event.getFormattedMessage())
              .put("logger", event.getLoggerName())
              .put("thread", event.getThreadName());
      event.getMDCPropertyMap().forEach(line::put);
      if (event.getThrowableProxy() != null) {
        line.put("error", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      return Json.write(line) + "\n";
    }
  }
}
