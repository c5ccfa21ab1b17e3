<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>skycube</groupId>
    <artifactId>skycube</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>skycube-hub</artifactId>
  <description>A hub: the catalog, the ledger of facts, asks, answers and the relay.</description>

  <dependencies>
    <dependency>
      <groupId>skycube</groupId>
      <artifactId>skycube-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>skycube</groupId>
      <artifactId>skycube-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>skycube</groupId>
      <artifactId>skycube-testing</artifactId>
    </dependency>
  </dependencies>
</project>
