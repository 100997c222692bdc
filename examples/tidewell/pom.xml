<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.unpick</groupId><artifactId>unpick-parent</artifactId><version>0.7.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>unpick-tidewell</artifactId>
  <!-- The same source gives the same bytes, so a rebuild is no new release. -->
  <properties><project.build.outputTimestamp>2026-01-01T00:00:00Z</project.build.outputTimestamp></properties>
  <dependencies>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-sdk</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
