<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <logger name="io.netty" level="WARN"/>
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <logger name="feedshift" level="${FEEDSHIFT_LOG_LEVEL:-INFO}"/>
  <root level="INFO">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
