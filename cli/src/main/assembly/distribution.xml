<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>distribution</id>
  <baseDirectory>unpick</baseDirectory>
  <files>
    <file><source>../unpick</source><fileMode>0755</fileMode></file>
  </files>
  <fileSets>
    <fileSet>
      <directory>..</directory><outputDirectory>.</outputDirectory>
      <includes><include>README.md</include><include>LICENSE</include><include>CHANGELOG.md</include><include>docs/**</include><include>deploy/**</include></includes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet><outputDirectory>lib</outputDirectory></dependencySet>
  </dependencySets>
</assembly>
