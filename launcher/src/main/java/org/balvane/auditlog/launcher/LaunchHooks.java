package org.balvane.auditlog.launcher;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.balvane.auditlog.node.NodeMain;

/** Changes how a test starts a node. The hooks are called again at each start. */
public interface LaunchHooks {
    LaunchHooks NONE = new LaunchHooks() {};

    /** Returns a command that executes its remaining arguments without forking, such as {@code ip netns exec NAME}. */
    default List<String> getCommandPrefix(NodeId node) {
        return List.of();
    }

    default List<String> getJvmOptions(NodeId node) {
        return List.of();
    }

    /** Returns a {@code bin/auditlog}, possibly of another release, that runs the node in place of the main class and options. */
    default Optional<Path> findLaunchScript(NodeId node) {
        return Optional.empty();
    }

    /** Returns a class on this process's class path. Its only argument is the path of node.toml. */
    default String getMainClass(NodeId node) {
        return NodeMain.class.getName();
    }
}
