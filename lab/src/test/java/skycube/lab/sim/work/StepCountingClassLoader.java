package skycube.lab.sim.work;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;

/**
 * Loads its own copy of Skycube's classes, and makes each call of a method and each round of a loop call {@link
 * StepCounter#count}. New code is therefore counted without doing anything. The simulator's world is not counted, and
 * neither are the JDK and the libraries: copying a list is no step, but each element that reaches a lambda is one.
 */
final class StepCountingClassLoader extends ClassLoader {
    private static final ClassDesc COUNTER = ClassDesc.of(StepCounter.class.getName());
    private static final MethodTypeDesc COUNT = MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_int);

    private final ClassFile classFiles;

    StepCountingClassLoader() {
        super(StepCountingClassLoader.class.getClassLoader());
        classFiles = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.defaultResolver()
                .orElse(ClassHierarchyResolver.ofResourceParsing(getParent()))
                .cached()));
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("skycube.") || name.equals(StepCounter.class.getName())) {
            return super.loadClass(name, resolve);
        }
        return findLoadedClass(name) instanceof Class<?> loaded ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (file == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = isCounted(name) ? withCounting(classFiles.parse(file.readAllBytes())) : file.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static boolean isCounted(String name) {
        return !name.startsWith("skycube.lab.sim.world.") && !name.startsWith("skycube.lab.sim.work.");
    }

    private byte[] withCounting(ClassModel type) {
        return classFiles.transformClass(type, (copy, member) -> {
            if (member instanceof MethodModel method
                    && !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)) {
                int number =
                        StepCounter.register(type.thisClass().asSymbol().displayName() + "." + method.methodName());
                copy.transformMethod(method, MethodTransform.transformingCode(new CountingTransform(number)));
            } else {
                copy.with(member);
            }
        });
    }

    /** Counts at the method's start, and before each jump to code that lies above it. */
    private static final class CountingTransform implements CodeTransform {
        private final Set<Label> passed = new HashSet<>();
        private final int method;

        CountingTransform(int method) {
            this.method = method;
        }

        @Override
        public void atStart(CodeBuilder code) {
            count(code);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            if (element instanceof LabelTarget target) {
                passed.add(target.label());
            } else if (element instanceof BranchInstruction jump && passed.contains(jump.target())) {
                count(code);
            }
            code.with(element);
        }

        private void count(CodeBuilder code) {
            code.loadConstant(method).invokestatic(COUNTER, "count", COUNT);
        }
    }
}
