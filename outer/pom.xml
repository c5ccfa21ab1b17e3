<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>skycube</groupId>
    <artifactId>skycube</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>skycube-outer</artifactId>
  <description>Cuts DuckDB's SQL into parts that sites total, and runs the outer SQL over their answers.</description>

  <dependencies>
    <dependency>
      <groupId>skycube</groupId>
      <artifactId>skycube-hub</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>skycube</groupId>
      <artifactId>skycube-duckdb</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
      <version>2.23.0</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
      <version>3.3.1</version>
    </dependency>
    <dependency>
      <groupId>skycube</groupId>
      <artifactId>skycube-testing</artifactId>
    </dependency>
  </dependencies>
</project>
