<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>feedshift</groupId>
    <artifactId>feedshift</artifactId>
    <version>0.13.0</version>
  </parent>
  <artifactId>feedshift-control</artifactId>
  <description>The control role: cuts, the visible cut and the move</description>
  <dependencies>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-simhost</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
