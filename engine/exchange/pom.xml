<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bullpen</groupId>
    <artifactId>bullpen</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>bullpen-exchange</artifactId>
  <description>Routing, merging and the TCP transport</description>

  <dependencies>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-security</artifactId>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-environment</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-expectation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
