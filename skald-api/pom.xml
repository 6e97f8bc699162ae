<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.skald</groupId>
    <artifactId>skald</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>skald-api</artifactId>
  <description>The types that applications are written against.</description>
</project>
