<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bullpen</groupId>
    <artifactId>bullpen</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>bullpen-statistics</artifactId>
  <description>Samples of streams, and estimates from them</description>

  <dependencies>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-planner</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.datasketches</groupId>
      <artifactId>datasketches-java</artifactId>
      <version>9.0.0</version>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-sql</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-expectation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
