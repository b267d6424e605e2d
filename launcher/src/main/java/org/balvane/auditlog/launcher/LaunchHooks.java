package org.balvane.auditlog.launcher;

import java.util.List;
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

    /** Returns a class on this process's class path. Its only argument is the path of node.toml. */
    default String getMainClass(NodeId node) {
        return NodeMain.class.getName();
    }
}
