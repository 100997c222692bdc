<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.unpick</groupId>
  <artifactId>unpick-parent</artifactId>
  <version>0.7.0</version>
  <packaging>pom</packaging>
  <modules>
    <module>testsupport</module>
    <module>sdk</module>
    <module>model</module>
    <module>core/protocol</module>
    <module>core/outbox</module>
    <module>core/coordinator</module>
    <module>core/inspect</module>
    <module>core/partition</module>
    <module>core/upgrade</module>
    <module>storage</module>
    <module>backup</module>
    <module>replication</module>
    <module>connectors</module>
    <module>client</module>
    <module>terminal</module>
    <module>postgres</module>
    <module>attach</module>
    <module>console</module>
    <module>node</module>
    <module>testkit</module>
    <module>oracle</module>
    <module>verify</module>
    <module>examples/tidewell</module>
    <module>examples/tpcc</module>
    <module>lab</module>
    <module>cli</module>
  </modules>
  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>25</maven.compiler.release>
    <errorprone.version>2.53.0</errorprone.version>
    <nullaway.version>0.14.4</nullaway.version>
    <vertx.version>5.2.3</vertx.version>
    <gjf.version>1.37.0</gjf.version>
    <errorprone.source>-Xplugin:ErrorProne -Xep:NullAway:ERROR -XepOpt:NullAway:OnlyNullMarked=true -XepOpt:NullAway:JSpecifyMode=true</errorprone.source>
    <format>check</format>
    <!-- Select a toolchain even when Maven itself runs on JDK 25, or the formatter gets the PATH's java. -->
    <toolchain.jdk.mode>Never</toolchain.jdk.mode>
  </properties>
  <dependencyManagement><dependencies>
    <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>6.1.3</version><type>pom</type><scope>import</scope></dependency>
    <dependency><groupId>com.fasterxml.jackson</groupId><artifactId>jackson-bom</artifactId><version>2.23.0</version><type>pom</type><scope>import</scope></dependency>
    <dependency><groupId>io.vertx</groupId><artifactId>vertx-stack-depchain</artifactId><version>${vertx.version}</version><type>pom</type><scope>import</scope></dependency>
    <!-- Vert.x adds Jackson 3 only if Maven itself runs on JDK 21 or later. Nothing here uses it. -->
    <dependency><groupId>io.vertx</groupId><artifactId>vertx-core</artifactId><version>${vertx.version}</version>
      <exclusions><exclusion><groupId>tools.jackson.core</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.15</version></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version></dependency>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId><version>1.6.8</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>2.0.17</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
  </dependencies></dependencyManagement>
  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId><version>1.9.3</version><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit-junit6</artifactId><version>1.5.1</version><scope>test</scope></dependency>
  </dependencies>
  <build><plugins>
    <plugin><artifactId>maven-toolchains-plugin</artifactId><version>3.3.0</version>
      <executions><execution><goals><goal>select-jdk-toolchain</goal></goals><configuration><version>[25,26)</version></configuration></execution></executions></plugin>
    <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
    <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
    <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version>
      <configuration>
        <fork>true</fork>
        <compilerArgs>
          <arg>-Xlint:all,-processing,-classfile</arg><arg>-Werror</arg>
          <arg>-J-XX:TieredStopAtLevel=1</arg><arg>-J-XX:+UseSerialGC</arg>
          <arg>-XDcompilePolicy=simple</arg><arg>--should-stop=ifError=FLOW</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.api=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.file=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.main=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.model=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.parser=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.processing=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.tree=ALL-UNNAMED</arg>
          <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.util=ALL-UNNAMED</arg>
          <arg>-J--add-opens=jdk.compiler/com.sun.tools.javac.code=ALL-UNNAMED</arg>
          <arg>-J--add-opens=jdk.compiler/com.sun.tools.javac.comp=ALL-UNNAMED</arg>
        </compilerArgs>
        <annotationProcessorPaths>
          <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>${errorprone.version}</version></path>
          <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>${nullaway.version}</version></path>
        </annotationProcessorPaths>
      </configuration>
      <!-- Error Prone lints everything. NullAway checks the source alone: tests need no annotations. -->
      <executions>
        <execution><id>default-compile</id><configuration><compilerArgs combine.children="append">
          <arg>${errorprone.source}</arg>
        </compilerArgs></configuration></execution>
        <execution><id>default-testCompile</id><configuration><compilerArgs combine.children="append">
          <arg>-Xplugin:ErrorProne -Xep:NullAway:OFF</arg>
        </compilerArgs></configuration></execution>
      </executions></plugin>
    <plugin><artifactId>maven-surefire-plugin</artifactId><version>3.6.1</version>
      <!-- The default order is the file system's, which differs from one checkout to the next. -->
      <configuration><argLine>--enable-native-access=ALL-UNNAMED</argLine><runOrder>alphabetical</runOrder></configuration></plugin>
    <!-- Formatter runs on the toolchain JDK; fix with: mvn -N validate -Dformat=fix -->
    <plugin><groupId>org.codehaus.mojo</groupId><artifactId>exec-maven-plugin</artifactId><version>3.6.4</version><inherited>false</inherited>
      <executions><execution><id>format</id><phase>validate</phase><goals><goal>exec</goal></goals><configuration>
        <executable>java</executable><includePluginDependencies>true</includePluginDependencies>
        <arguments>
          <argument>--add-exports=jdk.compiler/com.sun.tools.javac.api=ALL-UNNAMED</argument>
          <argument>--add-exports=jdk.compiler/com.sun.tools.javac.code=ALL-UNNAMED</argument>
          <argument>--add-exports=jdk.compiler/com.sun.tools.javac.file=ALL-UNNAMED</argument>
          <argument>--add-exports=jdk.compiler/com.sun.tools.javac.parser=ALL-UNNAMED</argument>
          <argument>--add-exports=jdk.compiler/com.sun.tools.javac.tree=ALL-UNNAMED</argument>
          <argument>--add-exports=jdk.compiler/com.sun.tools.javac.util=ALL-UNNAMED</argument>
          <argument>-classpath</argument><classpath/>
          <argument>build/Format.java</argument><argument>${format}</argument><argument>${project.basedir}</argument>
        </arguments></configuration></execution></executions>
      <dependencies><dependency><groupId>com.google.googlejavaformat</groupId><artifactId>google-java-format</artifactId><version>${gjf.version}</version></dependency></dependencies></plugin>
  </plugins></build>
  <profiles>
    <!-- What ./unpick builds: no checks or tests, and in its own folder, so that a full build never takes unchecked classes as up to date. -->
    <profile><id>quick</id>
      <activation><property><name>quick</name></property></activation>
      <properties><maven.test.skip>true</maven.test.skip><exec.skip>true</exec.skip><toolchain.jdk.mode>IfMatch</toolchain.jdk.mode></properties>
      <build><directory>${project.basedir}/target/quick</directory><plugins>
        <plugin><artifactId>maven-compiler-plugin</artifactId>
          <configuration combine.self="override"><proc>none</proc></configuration>
          <executions><execution><id>default-compile</id><configuration combine.self="override"><proc>none</proc></configuration></execution>
            <execution><id>default-testCompile</id><configuration combine.self="override"><proc>none</proc></configuration></execution></executions></plugin>
      </plugins></build></profile>
    <!-- For trying one change: the tests run, but not the formatter, Error Prone or NullAway. It has its own folder for the same reason. -->
    <profile><id>unchecked</id>
      <activation><property><name>unchecked</name></property></activation>
      <properties><exec.skip>true</exec.skip><toolchain.jdk.mode>IfMatch</toolchain.jdk.mode><surefire.failIfNoSpecifiedTests>false</surefire.failIfNoSpecifiedTests></properties>
      <build><directory>${project.basedir}/target/unchecked</directory><plugins>
        <plugin><artifactId>maven-compiler-plugin</artifactId>
          <configuration combine.self="override"><proc>none</proc></configuration>
          <executions><execution><id>default-compile</id><configuration combine.self="override"><proc>none</proc></configuration></execution>
            <execution><id>default-testCompile</id><configuration combine.self="override"><proc>none</proc></configuration></execution></executions></plugin>
      </plugins></build></profile>
  </profiles>
</project>
