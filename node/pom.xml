<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.unpick</groupId><artifactId>unpick-parent</artifactId><version>0.6.0</version></parent>
  <artifactId>unpick-node</artifactId>
  <dependencies>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.vertx</groupId><artifactId>vertx-web</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.dataformat</groupId><artifactId>jackson-dataformat-yaml</artifactId></dependency>
    <dependency><groupId>com.nimbusds</groupId><artifactId>nimbus-jose-jwt</artifactId><version>10.10</version></dependency>
    <dependency><groupId>com.nimbusds</groupId><artifactId>oauth2-oidc-sdk</artifactId><version>11.39</version></dependency>
    <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-registry-prometheus</artifactId><version>1.18.0</version></dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>1.87</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
    <dependency><groupId>io.modelcontextprotocol.sdk</groupId><artifactId>mcp-json-jackson2</artifactId><version>2.2.0</version></dependency>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-core-upgrade</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-core-inspect</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-storage</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-backup</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-replication</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-connectors</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-console</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-chrome-driver</artifactId><version>4.53.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-support</artifactId><version>4.53.0</version><scope>test</scope></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-testsupport</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
