<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>feedshift</groupId>
    <artifactId>feedshift</artifactId>
    <version>0.13.0</version>
  </parent>
  <artifactId>feedshift-store</artifactId>
  <description>The list and row roles: shard copies that follow the log</description>
  <dependencies>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-views</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-liststore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-simhost</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
