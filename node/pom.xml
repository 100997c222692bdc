<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.unpick</groupId><artifactId>unpick-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>unpick-node</artifactId>
  <dependencies>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-storage</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-replication</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-connectors</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-console</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
