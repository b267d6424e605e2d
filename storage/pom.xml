<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.balvane.auditlog</groupId>
    <artifactId>auditlog-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>auditlog-storage</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-format</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-format</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
