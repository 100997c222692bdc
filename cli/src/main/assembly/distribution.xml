<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>distribution</id>
  <baseDirectory>unpick</baseDirectory>
  <files>
    <file><source>../unpick</source><fileMode>0755</fileMode></file>
    <!-- A Maven repository of what a service's author depends on. Its jars are listed below. -->
    <file><source>../pom.xml</source><outputDirectory>repository/dev/unpick/unpick-parent/${project.version}</outputDirectory><destName>unpick-parent-${project.version}.pom</destName></file>
    <file><source>../sdk/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-sdk/${project.version}</outputDirectory><destName>unpick-sdk-${project.version}.pom</destName></file>
    <file><source>../model/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-model/${project.version}</outputDirectory><destName>unpick-model-${project.version}.pom</destName></file>
    <file><source>../core/protocol/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-core-protocol/${project.version}</outputDirectory><destName>unpick-core-protocol-${project.version}.pom</destName></file>
    <file><source>../core/outbox/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-core-outbox/${project.version}</outputDirectory><destName>unpick-core-outbox-${project.version}.pom</destName></file>
    <file><source>../core/coordinator/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-core-coordinator/${project.version}</outputDirectory><destName>unpick-core-coordinator-${project.version}.pom</destName></file>
    <file><source>../core/inspect/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-core-inspect/${project.version}</outputDirectory><destName>unpick-core-inspect-${project.version}.pom</destName></file>
    <file><source>../core/partition/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-core-partition/${project.version}</outputDirectory><destName>unpick-core-partition-${project.version}.pom</destName></file>
    <file><source>../core/upgrade/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-core-upgrade/${project.version}</outputDirectory><destName>unpick-core-upgrade-${project.version}.pom</destName></file>
    <file><source>../client/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-client/${project.version}</outputDirectory><destName>unpick-client-${project.version}.pom</destName></file>
    <file><source>../testkit/pom.xml</source><outputDirectory>repository/dev/unpick/unpick-testkit/${project.version}</outputDirectory><destName>unpick-testkit-${project.version}.pom</destName></file>
  </files>
  <fileSets>
    <fileSet>
      <directory>..</directory><outputDirectory>.</outputDirectory>
      <includes><include>README.md</include><include>LICENSE</include><include>CHANGELOG.md</include><include>docs/**</include><include>deploy/**</include>
        <include>journal/**</include><include>examples/*/src/**</include><include>clients/python/pyproject.toml</include><include>clients/python/unpick/*</include><include>clients/node-postgres/*</include></includes>
      <excludes><exclude>**/__pycache__/**</exclude></excludes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet><outputDirectory>lib</outputDirectory></dependencySet>
    <dependencySet>
      <outputDirectory>repository/dev/unpick</outputDirectory>
      <outputFileNameMapping>${artifact.artifactId}/${artifact.version}/${artifact.artifactId}-${artifact.version}.jar</outputFileNameMapping>
      <includes><include>*:unpick-sdk</include><include>*:unpick-model</include><include>*:unpick-core-*</include><include>*:unpick-client</include><include>*:unpick-testkit</include></includes>
    </dependencySet>
  </dependencySets>
</assembly>
