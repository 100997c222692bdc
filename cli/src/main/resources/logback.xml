<!-- Commands report failures themselves, so libraries keep quiet. A node sets up its own log. -->
<configuration>
  <root level="OFF"/>
</configuration>
