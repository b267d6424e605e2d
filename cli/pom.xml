<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.balvane.auditlog</groupId>
    <artifactId>auditlog-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>auditlog-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-audit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-loadgen</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.balvane.auditlog</groupId>
      <artifactId>auditlog-format</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>me.tongfei</groupId>
      <artifactId>progressbar</artifactId>
      <version>0.10.2</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <!-- target/lib holds every jar that bin/auditlog runs. -->
  <build>
    <finalName>auditlog-cli</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>org.bouncycastle</excludeGroupIds>
              <stripVersion>true</stripVersion>
              <silent>true</silent>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/lib</outputDirectory>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <!-- The JVM verifies a signed jar at every start, and never caches its classes. -->
                <macrodef name="copy-unsigned">
                  <attribute name="source"/>
                  <attribute name="name"/>
                  <sequential>
                    <jar destfile="${project.build.directory}/lib/@{name}.jar" compress="false">
                      <zipfileset src="@{source}" excludes="META-INF/*.SF,META-INF/*.RSA,META-INF/*.DSA"/>
                      <manifest>
                        <attribute name="Multi-Release" value="true"/>
                      </manifest>
                    </jar>
                  </sequential>
                </macrodef>
                <copy-unsigned source="${org.bouncycastle:bcpkix-jdk18on:jar}" name="bcpkix-jdk18on"/>
                <copy-unsigned source="${org.bouncycastle:bcprov-jdk18on:jar}" name="bcprov-jdk18on"/>
                <copy-unsigned source="${org.bouncycastle:bcutil-jdk18on:jar}" name="bcutil-jdk18on"/>
                <!-- Ant cannot nest properties, but expands a macro's attribute inside one. -->
                <macrodef name="copy-provider">
                  <attribute name="classifier"/>
                  <sequential>
                    <copy-unsigned source="${software.amazon.cryptools:AmazonCorrettoCryptoProvider:jar:@{classifier}}"
                                   name="unsigned/AmazonCorrettoCryptoProvider"/>
                  </sequential>
                </macrodef>
                <!-- A node keeps the signed jar: Oracle's JDK takes a Cipher only from a signed provider. -->
                <copy-provider classifier="${native.classifier}"/>
                <!-- Otherwise each library unpacks itself at every start, to a file system that may be mounted noexec. -->
                <property name="${native.classifier}" value="true"/>
                <unzip dest="${project.build.directory}/lib/native">
                  <fileset dir="${project.build.directory}/lib"
                           includes="AmazonCorretto*.jar,netty-*-${native.classifier}.jar,rocksdbjni*.jar,zstd-jni.jar"/>
                  <patternset includes="com/amazon/**/lib*,META-INF/native/*,linux/${os.arch}/*,darwin/${os.arch}/*"/>
                  <patternset>
                    <include name="librocksdbjni-linux64.so" if="linux-x86_64"/>
                    <include name="librocksdbjni-linux-aarch64.so" if="linux-aarch_64"/>
                    <include name="librocksdbjni-osx-arm64.jnilib" if="osx-aarch_64"/>
                  </patternset>
                  <flattenmapper/>
                </unzip>
                <!-- Commands run without the cache too, so a failure does not fail the build. -->
                <exec executable="${project.basedir}/../bin/create-cache">
                  <env key="JAVA_HOME" value="${java.home}"/>
                </exec>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
