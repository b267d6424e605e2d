<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.balvane.auditlog</groupId>
    <artifactId>auditlog-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>auditlog-loadgen</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-history</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
