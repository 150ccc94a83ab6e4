<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>feedshift</groupId>
    <artifactId>feedshift</artifactId>
    <version>0.13.0</version>
  </parent>
  <artifactId>feedshift-core</artifactId>
  <description>Events, cuts, the cluster file and the messages between roles</description>
  <dependencies>
    <dependency>
      <groupId>feedshift</groupId>
      <artifactId>feedshift-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
  </dependencies>
</project>
