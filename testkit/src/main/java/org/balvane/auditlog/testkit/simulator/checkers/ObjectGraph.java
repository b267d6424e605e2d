package org.balvane.auditlog.testkit.simulator.checkers;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures the memory of a replica by reflection, without entering its simulated host and store. */
public final class ObjectGraph {
    private static final ClassValue<List<Field>> REFERENCE_FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            String name = type.getName();
            if (!name.startsWith("org.balvane.auditlog.") || name.startsWith("org.balvane.auditlog.testkit.")) {
                return List.of();
            }
            List<Field> fields = new ArrayList<>(get(type.getSuperclass()));
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                    field.setAccessible(true);
                    fields.add(field);
                }
            }
            return fields;
        }
    };

    private ObjectGraph() {}

    /** Counts the objects reachable from {@code root} through fields, arrays and collections. */
    public static int countObjects(Object root) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(2048));
        List<@Nullable Object> unvisited = new ArrayList<>(List.of(root));
        while (!unvisited.isEmpty()) {
            Object object = unvisited.removeLast();
            if (object == null || !visited.add(object)) {
                continue;
            }
            switch (object) {
                case Object[] array -> Collections.addAll(unvisited, array);
                case Collection<?> collection -> unvisited.addAll(collection);
                case Map<?, ?> map -> {
                    unvisited.addAll(map.keySet());
                    unvisited.addAll(map.values());
                }
                default -> REFERENCE_FIELDS.get(object.getClass()).forEach(field -> unvisited.add(read(field, object)));
            }
        }
        return visited.size();
    }

    private static @Nullable Object read(Field field, Object object) {
        try {
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field + " is inaccessible", e);
        }
    }
}
