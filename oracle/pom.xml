<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.unpick</groupId><artifactId>unpick-parent</artifactId><version>0.7.0</version></parent>
  <artifactId>unpick-oracle</artifactId>
  <dependencies>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-model</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-testsupport</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
