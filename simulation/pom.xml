<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.skald</groupId>
    <artifactId>skald</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>simulation</artifactId>
  <description>Tidewell under seeded faults, checked against each promise.</description>
  <dependencies>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>skald-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>tidewell</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
