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
  <artifactId>oxbow-replay</artifactId>
  <description>The tentative view: rollback and replay of the tail over the committed prefix.</description>
  <properties>
    <!-- The random histories run a little code for a long time, so the optimizing compiler repays its cost. -->
    <test.jvm.options>-XX:+UseSerialGC -Xmx3g -XX:FreqInlineSize=100 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000 -XX:LoopUnrollLimit=0</test.jvm.options>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oxbow</groupId>
      <artifactId>oxbow-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
