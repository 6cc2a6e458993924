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
  <artifactId>oxbow-simulator</artifactId>
  <description>Seeded whole-cluster simulation of the production state machines.</description>
  <properties>
    <test.parallel>true</test.parallel>
    <test.logging.options>${simulated.logging.options}</test.logging.options>
    <!-- These tests share one JVM for minutes, so it has the compiler options of `oxbow simulate`. -->
    <test.jvm.options>-XX:+UseParallelGC -XX:MaxRAMPercentage=40 -XX:ErgoHeapSizeLimit=16g -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -Xlog:pagesize=off -XX:FreqInlineSize=100 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000 -XX:LoopUnrollLimit=0</test.jvm.options>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-site</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-commit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-freight</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
