<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure-peers</artifactId>
    <version>0.5.1</version>
  </parent>
  <artifactId>tenure-peers-floor</artifactId>
  <description>The least that a durable, replicated answer can take</description>

  <dependencies>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-peers-common</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
