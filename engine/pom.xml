<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>feedshift</groupId>
    <artifactId>feedshift</artifactId>
    <version>0.13.0</version>
  </parent>
  <artifactId>feedshift-engine</artifactId>
  <description>The row store engine: sorted runs, compaction and snapshots</description>
  <dependencies>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-runtime</artifactId>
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
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-host</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
