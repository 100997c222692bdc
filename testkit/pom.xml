<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.unpick</groupId><artifactId>unpick-parent</artifactId><version>0.7.0</version></parent>
  <artifactId>unpick-testkit</artifactId>
  <dependencies>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-core-upgrade</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-core-inspect</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.unpick</groupId><artifactId>unpick-testsupport</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
  <build><plugins>
    <!-- ManyNodesTest holds 10,000 partitions, in about 3 GB. -->
    <plugin><artifactId>maven-surefire-plugin</artifactId>
      <configuration><argLine>--enable-native-access=ALL-UNNAMED -XX:MaxRAMPercentage=50</argLine></configuration></plugin>
  </plugins></build>
</project>
