<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bullpen</groupId>
    <artifactId>bullpen</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>bullpen-session</artifactId>
  <description>Execution of SQL statements on a coordinator</description>

  <dependencies>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-lifecycle</artifactId>
    </dependency>
    <dependency>
      <groupId>com.h2database</groupId>
      <artifactId>h2</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-reference</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.bullpen</groupId>
      <artifactId>bullpen-expectation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
