package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.util.function.Predicate;

/** Loads a private copy of every class of this project, with one bug planted. */
final class PlantedBugLoader extends ClassLoader {
    private final PlantedBug bug;

    PlantedBugLoader(PlantedBug bug) {
        super(PlantedBugLoader.class.getClassLoader());
        this.bug = bug;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(PlantedBug.PACKAGE)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            byte[] bytes = name.equals(bug.className) ? plant(input.readAllBytes()) : input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private byte[] plant(byte[] original) {
        ClassModel model = ClassFile.of().parse(original);
        Predicate<MethodModel> isTarget = method -> method.methodName().equalsString(bug.methodName);
        assertThat(model.methods())
                .as("methods named %s in %s", bug.methodName, bug.className)
                .filteredOn(isTarget)
                .hasSize(1);
        return ClassFile.of().transformClass(model, ClassTransform.transformingMethods(isTarget, bug.transform));
    }
}
