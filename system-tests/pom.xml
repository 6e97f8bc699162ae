<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.skald</groupId>
    <artifactId>skald</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>system-tests</artifactId>
  <description>Tests of the whole: module boundaries and real clusters.</description>
  <dependencies>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>skald-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>skald-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>skald-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>skald-verify</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.skald</groupId>
      <artifactId>tidewell</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
