<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.balvane.auditlog</groupId>
    <artifactId>auditlog-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>auditlog-checker</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-history</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
      <version>${bouncycastle.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>auditlog-checker</finalName>
  </build>
</project>
