package org.balvane.auditlog.launcher;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Builds the java command of a node from this process's JDK and class path, and runs it. */
final class NodeLauncher {
    /** See bin/common.sh. */
    private static final List<String> NATIVE_LIBRARY_PROPERTIES =
            List.of("java.library.path", "com.amazon.corretto.crypto.provider.useExternalLib");

    private final ClusterDirectory directory;
    private final LaunchHooks hooks;

    NodeLauncher(ClusterDirectory directory, LaunchHooks hooks) {
        this.directory = directory;
        this.hooks = hooks;
    }

    /** @param hostNodeCount the number of nodes that share this machine's cores */
    NodeProcess launch(NodeId node, int hostNodeCount, List<String> jvmOptions) throws IOException {
        MemberDirectory member = directory.getMember(node.member());
        return NodeProcess.start(member.getNodeDirectory(node.shard()), member.getLogFile(node.shard()), marker -> {
            List<String> command = new ArrayList<>(hooks.getCommandPrefix(node));
            command.addAll(hooks.findLaunchScript(node)
                    .map(script -> createScriptCommand(script, marker))
                    .orElseGet(() -> createJavaCommand(node, hostNodeCount, jvmOptions, marker)));
            command.add(member.getNodeSettingsFile(node.shard()).toString());
            return command;
        });
    }

    private static List<String> createScriptCommand(Path script, String marker) {
        String options = marker + " " + System.getenv().getOrDefault("AUDITLOG_JAVA_OPTIONS", "");
        return List.of("env", "AUDITLOG_JAVA_OPTIONS=" + options, script.toString(), "node", "--config");
    }

    private List<String> createJavaCommand(NodeId node, int hostNodeCount, List<String> jvmOptions, String marker) {
        Path root = Path.of(Objects.requireNonNull(System.getProperty("auditlog.root"), "auditlog.root is not set"))
                .toAbsolutePath();
        List<String> arguments = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), marker));
        arguments.add("@" + root.resolve("conf/common.jvm.options"));
        for (String name : NATIVE_LIBRARY_PROPERTIES) {
            arguments.add("-D" + name + "=" + System.getProperty(name, ""));
        }
        List<String> classPath = getClassPath();
        NodeDensity density = NodeDensity.createForLocalMachine(hostNodeCount);
        if (density.isDense()) {
            arguments.add("@" + root.resolve("conf/dense-node.jvm.options"));
        } else {
            arguments.add("@" + root.resolve("conf/node.jvm.options"));
            if (System.getProperty("os.name", "").equals("Linux")) {
                arguments.add("@" + root.resolve("conf/huge-pages.jvm.options"));
            }
            arguments.addAll(getCacheOptions(classPath));
        }
        arguments.add("-XX:ActiveProcessorCount=" + density.getCoresPerNode());
        arguments.addAll(jvmOptions);
        arguments.addAll(hooks.getJvmOptions(node));
        arguments.addAll(List.of("-cp", String.join(File.pathSeparator, classPath), hooks.getMainClass(node)));
        return arguments;
    }

    /**
     * Returns the options that select the cache from bin/create-cache, or none if that may hold other classes than the jars
     * beside it: the JVM does not notice a rebuilt jar.
     */
    static List<String> getCacheOptions(List<String> classPath) {
        File cacheFile = getCacheFile(classPath.getFirst());
        boolean isCurrent = cacheFile.isFile()
                && classPath.stream()
                        .filter(jar -> getCacheFile(jar).equals(cacheFile))
                        .allMatch(jar -> new File(jar).lastModified() <= cacheFile.lastModified());
        return isCurrent ? List.of("-XX:AOTCache=" + cacheFile, "-Xlog:aot*=off,cds*=off") : List.of();
    }

    private static File getCacheFile(String jar) {
        return Path.of(jar).resolveSibling("node.aot").toFile();
    }

    /** A cache applies only if its jars come first. Test tools add their own. */
    private static List<String> getClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .sorted(Comparator.comparing((String jar) -> !getCacheFile(jar).isFile())
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
    }
}
