<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bullpen</groupId>
    <artifactId>bullpen</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>bullpen-sql</artifactId>
  <description>SQL text to statements and logical plans</description>

  <dependencies>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-plan</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.calcite</groupId>
      <artifactId>calcite-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-expectation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
