<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure</artifactId>
    <version>0.5.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tenure-bench-tools</artifactId>
  <description>
    The parts of bench/run that call Java. It launches each from source, against the product that it
    measures; this module only keeps them checked.
  </description>

  <dependencies>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-examples</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-placement</artifactId>
    </dependency>
  </dependencies>
</project>
