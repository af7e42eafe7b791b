<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds the experiment beside the product's modules, so that nothing need be installed. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.tenure</groupId>
  <artifactId>tenure-rocksdb-store-build</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <modules>
    <module>../..</module>
    <module>pom.xml</module>
  </modules>
</project>
