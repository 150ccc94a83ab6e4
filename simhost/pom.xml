<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>feedshift</groupId>
    <artifactId>feedshift</artifactId>
    <version>0.13.0</version>
  </parent>
  <artifactId>feedshift-simhost</artifactId>
  <description>The runtime on one seeded thread, with faults</description>
  <dependencies>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
