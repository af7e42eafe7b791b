<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure</artifactId>
    <version>0.5.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tenure-peers</artifactId>
  <packaging>pom</packaging>
  <description>What Tenure is measured against</description>

  <!-- One module for each peer, as their libraries do not agree. -->
  <modules>
    <module>common</module>
    <module>etcd</module>
    <module>jraft</module>
    <module>aeron</module>
    <module>ratis</module>
    <module>floor</module>
    <module>bare</module>
  </modules>

  <!-- The peers' clients are built against older lines of these two than the product uses. -->
  <properties>
    <protobuf.version>3.25.5</protobuf.version>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.netty</groupId>
        <artifactId>netty-bom</artifactId>
        <version>4.1.118.Final</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
