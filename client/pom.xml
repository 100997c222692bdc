<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.unpick</groupId><artifactId>unpick-parent</artifactId><version>0.7.0</version></parent>
  <artifactId>unpick-client</artifactId>
  <dependencies>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-model</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.vertx</groupId><artifactId>vertx-core</artifactId></dependency>
    <!-- Or a project that uses this client gets Vert.x's older one, beside our jackson-databind. -->
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-core</artifactId></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-testsupport</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
