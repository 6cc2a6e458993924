<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.oxbow</groupId>
    <artifactId>oxbow-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>oxbow-system-tests</artifactId>
  <description>Tests on real processes, and the architecture rules.</description>
  <properties>
    <!-- One test JVM, and so one cluster, for every four cores. -->
    <forkCount>0.25C</forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.commonmark</groupId>
      <artifactId>commonmark-ext-heading-anchor</artifactId>
      <version>0.25.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The first class then creates the class-data archive; see ClassArchive. -->
          <runOrder>alphabetical</runOrder>
          <environmentVariables>
            <JAVA_TOOL_OPTIONS>${test.process.options} -Djava.library.path="${project.basedir}/../../tools/cli/target/native" -DZstdNativePath="${project.basedir}/../../tools/cli/target/native/libzstd-jni-${os.arch}.so"</JAVA_TOOL_OPTIONS>
            <_JAVA_OPTIONS>${test.process.overrides}</_JAVA_OPTIONS>
          </environmentVariables>
        </configuration>
      </plugin>
      <!-- Checks, compiles and unit-tests the TypeScript client, which the conformance suite runs. -->
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.4</version>
        <configuration>
          <executable>npm</executable>
          <workingDirectory>${project.basedir}/../../clients/typescript</workingDirectory>
          <skip>${skipTests}</skip>
        </configuration>
        <executions>
          <execution>
            <id>install-typescript-tools</id>
            <phase>process-test-classes</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <commandlineArgs>ci --include=dev --ignore-scripts --no-audit --no-fund --prefer-offline</commandlineArgs>
            </configuration>
          </execution>
          <execution>
            <id>test-typescript-client</id>
            <phase>process-test-classes</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <commandlineArgs>test</commandlineArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
  <profiles>
    <!-- Benchmarks that ran at the same time would disturb each other. -->
    <profile>
      <id>timings</id>
      <properties>
        <forkCount>1</forkCount>
      </properties>
    </profile>
  </profiles>
</project>
