<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{ss.SSS} %-5level [%thread] %logger{0} %msg%n</pattern></encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <root level="${log:-OFF}"><appender-ref ref="out"/></root>
</configuration>
