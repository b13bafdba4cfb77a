<?xml version="1.0" encoding="UTF-8"?>
<!-- Only names the library that Oracle.java needs. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.millrace</groupId>
  <artifactId>feel-oracle</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.camunda.feel</groupId>
      <artifactId>feel-engine</artifactId>
      <version>1.21.0</version>
    </dependency>
  </dependencies>
</project>
